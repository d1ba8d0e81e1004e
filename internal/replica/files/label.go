package files

import (
	"errors"
	"fmt"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
)

func (s *Set) labelOf(m *cluster.Map, folder Folder) owner.Label {
	return owner.NewLabel(m, s.Self, fmt.Sprintf("shard %d's %s", s.Shard, folder))
}

// checkLogLabel leaves another's log alone, since that may be its only copy. The replica then stays closed. It blocks.
func (s *Set) checkLogLabel(m *cluster.Map) (err error) {
	if s.WasLabelled, err = s.labelOf(m, LogFolder).Check(s.FS, s.Path(LogFolder)); err != nil {
		return err
	}
	return s.FS.MkdirAll(s.Path(LogFolder))
}

// labelLog follows the check of the log's state, or else a refused log would pass at the next try. It blocks.
func (s *Set) labelLog(m *cluster.Map) error {
	return s.labelOf(m, LogFolder).Apply(s.FS, s.Path(LogFolder))
}

// labelViews has another's views rebuilt, as if they were damaged. It blocks.
func (s *Set) labelViews(m *cluster.Map) error {
	if s.Shard == cluster.Control {
		return nil
	}
	err := s.labelOf(m, ViewsFolder).Apply(s.FS, s.Path(ViewsFolder))
	if errors.Is(err, owner.ErrForeign) {
		err = fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return err
}

// label labels both folders, unless one is another's. It blocks.
func (s *Set) label(m *cluster.Map) (Fault, error) {
	if err := s.labelLog(m); err != nil {
		return PassingFault, err
	}
	return ViewsFault, s.labelViews(m)
}

// RelabelIfDue labels the folders again if they were opened before the node knew its cluster's id.
func (s *Set) RelabelIfDue(m *cluster.Map) {
	if s.labelledFor == m.ID {
		return
	}
	s.labelledFor = m.ID
	s.Jobs.Go(host.Urgent, func() {
		if kind, err := s.label(m); err != nil {
			s.Fail(kind, err)
		}
	})
}
