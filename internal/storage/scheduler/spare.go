package scheduler

import (
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// spareStep is the largest read that holds a sync up for less than a sync's own time.
const spareStep = longestStride * transferStep

// ReadSpare fills p from a file of the plain file system, for work that has no end of demand, such as lending a whole log.
// In a lane that would begin slowly, and speed up until the disk was full. So such reads go one step at a time for the whole node,
// and while requests are served, each is followed by a rest as long. It blocks, and needs every lock released.
func (s *Scheduler) ReadSpare(f vfs.File, p []byte, offset int64) error {
	f.ExpectRandomReads()
	for len(p) > 0 {
		step := p[:min(len(p), spareStep)]
		s.host.Pace(host.Stream)
		if f.ReadCachedAt(step, offset) != nil {
			if err := s.readSpareStep(f, step, offset); err != nil {
				return err
			}
		}
		p, offset = p[len(step):], offset+int64(len(step))
	}
	return nil
}

func (s *Scheduler) readSpareStep(f vfs.File, step []byte, offset int64) error {
	if s.sleeper != nil && !s.idle() {
		s.spare.Lock()
		defer s.spare.Unlock()
		began := s.host.Now()
		defer func() { s.sleeper.Sleep(s.host.Now() - began) }()
	}
	n, err := f.ReadAt(step, offset)
	f.Forget(offset, int64(n))
	s.Totals(host.Stream).BytesRead.Add(int64(n))
	return err
}
