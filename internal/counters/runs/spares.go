package runs

import (
	"slices"
	"sync"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// mostSpares is what two merges leave.
const mostSpares = 2 * mergedAtOnce

// spares are the files of retired runs, which new ones overwrite. Freeing blocks holds up a disk more than writing them.
type spares struct {
	mu     sync.Mutex
	wanted bool
	runs   []*Run // oldest first
}

// KeepSpares says whether more runs will soon be written. Once none will, the spares are removed. It doesn't block.
func (f *Folder) KeepSpares(wanted bool) {
	s := &f.spares
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted = wanted; wanted {
		return
	}
	for _, r := range s.runs {
		f.Host.Go(host.Stream, func() { f.remove(r.path()) })
	}
	s.runs = nil
}

// keep returns the run whose file must be removed, if any.
func (s *spares) keep(r *Run) (surplus *Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wanted {
		return r
	}
	if s.runs = append(s.runs, r); len(s.runs) > mostSpares {
		surplus, s.runs = s.runs[0], s.runs[1:]
	}
	return surplus
}

// take returns the largest spare that a file of about some size would nearly fill, or nil.
func (s *spares) take(size int64) (best *Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.runs {
		if r.size <= size+size/4 && (best == nil || r.size > best.size) {
			best = r
		}
	}
	s.runs = slices.DeleteFunc(s.runs, func(r *Run) bool { return r == best })
	return best
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.runs)
}

// create returns a file for a run of about some size. It may have other bytes, up to the size that is returned.
func (f *Folder) create(files vfs.FS, path string, size int64) (_ vfs.File, filled int64, err error) {
	spare := f.spares.take(size)
	if spare == nil {
		file, err := files.Create(path)
		return file, 0, err
	}
	defer f.open.Add(-1)
	if err := files.Rename(spare.path(), path); err != nil {
		f.discard(files, spare.path())
		return nil, 0, err
	}
	file, err := files.Open(path)
	return file, spare.size, err
}
