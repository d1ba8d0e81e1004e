package wal

import (
	"fmt"
	"time"

	"example.com/velocity/internal/storage/vfs"
)

const (
	nameFormat = "%016x-%016x.v%d" + nameSuffix
	nameSuffix = ".wal"

	firstFileSize = 256 << 10
	// Files grow by growthFactor whenever one fills in less than quickFill.
	growthFactor = 4
	quickFill    = 2 * time.Second
)

// A file is one use of a file on disk. Reuse renames it, which gives it a new number and salt.
type file struct {
	number, salt uint64
	version      int // of its records
	size         int64
	end          uint64   // the position after its last synced record
	handle       vfs.File // nil once a later file has taken over
}

func (f *file) name() string { return fmt.Sprintf(nameFormat, f.number, f.salt, f.version) }

func parseName(name string) (f *file, ok bool) {
	f = &file{}
	_, err := fmt.Sscanf(name, nameFormat, &f.number, &f.salt, &f.version)
	return f, err == nil && f.version > 0 && f.name() == name
}

// A fileSet tracks files in the order of their numbers: full ones, the active one, and spare ones. It does no I/O.
type fileSet struct {
	full   []*file
	active *file
	spare  []*file

	offset     int64         // of the next group in the active file
	activeFrom time.Duration // when the active file took over
	stale      []vfs.File    // handles of full files
	released   uint64        // as the last synced group has it
	proven     int           // how many full files are followed by a synced group

	wantedSize, maxSize int64
	fullUntil           time.Duration // no file is made or extended before this

	purgeThrough, discarding, removedThrough uint64 // file numbers
}

// reserve finds room for a group. With no spare file it lets the active one grow, which is slower but never waits.
func (s *fileSet) reserve(size int64, now time.Duration) slot {
	if s.offset > 0 && (s.offset+size > s.active.size || s.purging(s.active)) && len(s.spare) > 0 {
		if now-s.activeFrom < quickFill && !s.purging(s.active) {
			s.wantedSize = min(max(s.wantedSize, s.active.size*growthFactor), s.maxSize)
		}
		s.moveOn(now)
	}
	target := slot{s.active.handle, s.active.salt, s.offset}
	s.offset += size
	s.active.size = max(s.active.size, s.offset)
	return target
}

// moveOn makes the first spare the active file.
func (s *fileSet) moveOn(now time.Duration) {
	s.stale = append(s.stale, s.active.handle)
	s.active.handle = nil
	s.full = append(s.full, s.active)
	s.active, s.spare = s.spare[0], s.spare[1:]
	s.offset, s.activeFrom = 0, now
}

func (s *fileSet) noteSynced(end, released uint64) {
	s.active.end, s.released, s.proven = end, released, len(s.full)
}

// freedBy reports whether storing a released position would free one more file.
func (s *fileSet) freedBy(released uint64) bool {
	for _, f := range s.full {
		if f.end > s.released {
			return f.end <= released
		}
	}
	return false
}

// oldestIsFree reports whether the oldest file may go. A later file must hold a group that says so,
// because recovery takes any other missing file for damage.
func (s *fileSet) oldestIsFree() bool { return s.proven > 0 && s.full[0].end <= s.released }

func (s *fileSet) takeOldest() *file {
	oldest := s.full[0]
	s.full, s.proven = s.full[1:], s.proven-1
	return oldest
}

func (s *fileSet) all() []*file {
	return append(append(append([]*file{}, s.full...), s.active), s.spare...)
}

func (s *fileSet) size() (size int64) {
	for _, f := range s.all() {
		size += f.size
	}
	return size
}

// takeHandles hands over every open handle, to be closed.
func (s *fileSet) takeHandles() []vfs.File {
	handles := s.stale
	s.stale = nil
	for _, f := range s.all() {
		if f.handle != nil {
			handles, f.handle = append(handles, f.handle), nil
		}
	}
	return handles
}
