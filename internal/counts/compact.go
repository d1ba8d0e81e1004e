package counts

import (
	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/host"
)

// considerCompaction starts a job that merges the batch view's segments, if that is due.
func (s *Store) considerCompaction() {
	if s.recompute.compacting || !s.view.NeedsCompaction(s.batch.Horizon) {
		return
	}
	s.recompute.compacting = true
	s.goLocked(host.Batch, func() {
		view, horizon, pace := s.view, s.batch.Horizon, s.recomputePace()
		var compacted *batch.Version
		ok, _ := s.attempt(func() (err error) {
			if err = view.Compact(horizon, pace); err == nil {
				compacted, err = view.Pin()
			}
			return err
		})
		s.recompute.compacting = false
		if compacted == nil {
			return
		}
		// Reading from the merged segments lets the old ones go. But only publish may move the position.
		if ok && compacted.Position == s.batch.Position {
			compacted = s.swapBatch(compacted)
		}
		compacted.Release()
		if ok {
			s.considerCompaction()
		}
	})
}
