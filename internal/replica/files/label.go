package files

import (
	"errors"
	"fmt"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/vfs"
)

// label checks that the log and the views are this replica's. Another's views are rebuilt, as if they were damaged.
// Another's log may be its only copy, so it is left alone, and the replica stays closed. It blocks.
func (s *Set) label(m *cluster.Map) (Fault, error) {
	label := func(folder Folder) error {
		return owner.NewLabel(m, s.Self, fmt.Sprintf("shard %d's %s", s.Shard, folder)).Apply(s.FS, s.Path(folder))
	}
	if err := label(LogFolder); err != nil || s.Shard == cluster.Control {
		return PassingFault, err
	}
	err := label(ViewsFolder)
	if errors.Is(err, owner.ErrForeign) {
		err = fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return ViewsFault, err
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
