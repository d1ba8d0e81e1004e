package simfs

import (
	"io/fs"
	"math"
	"path/filepath"
)

// Plenty is the free space of a new disk.
const Plenty = 1 << 40

type faults struct {
	lastOp    int // operations after this one fail
	full      bool
	free      int64
	failSyncs bool
	missRate  float64
}

var noFaults = faults{lastOp: math.MaxInt, free: Plenty}

func (s *FS) locked(run func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	run()
}

// Crash cuts the power and restores it. Open files die, and the limit set by CrashAfter is lifted.
func (s *FS) Crash() {
	s.locked(func() {
		s.root.crash(s.rand)
		s.boots++
		s.lastOp = math.MaxInt
	})
}

// Restart is Crash for a process that dies while its machine runs on: unsynced changes stay, still unsynced.
func (s *FS) Restart() {
	s.locked(func() {
		s.boots++
		s.lastOp = math.MaxInt
	})
}

// CrashAfter lets n more changes or syncs succeed. From the next one, everything fails until Crash or Restart.
func (s *FS) CrashAfter(n int) { s.locked(func() { s.lastOp = s.ops + n }) }

// Crashed reports whether the limit set by CrashAfter has stopped an operation.
func (s *FS) Crashed() (crashed bool) {
	s.locked(func() { crashed = s.ops > s.lastOp })
	return crashed
}

// Ops counts the changes and syncs so far.
func (s *FS) Ops() (n int) {
	s.locked(func() { n = s.ops })
	return n
}

// SetFull makes creating or growing a file fail with ENOSPC. Overwriting still works.
func (s *FS) SetFull(full bool) { s.locked(func() { s.full = full }) }

// SetFree sets what Free reports, unless the disk is full. It stops no write.
func (s *FS) SetFree(free int64) { s.locked(func() { s.free = free }) }

// FailSyncs makes syncs fail with EIO.
func (s *FS) FailSyncs(fail bool) { s.locked(func() { s.failSyncs = fail }) }

// SetCacheMisses sets the share of ReadCachedAt calls, from 0 to 1, that give vfs.ErrWouldBlock.
func (s *FS) SetCacheMisses(rate float64) { s.locked(func() { s.missRate = rate }) }

func (s *FS) missesCache() (miss bool) {
	s.locked(func() { miss = s.missRate > 0 && s.rand.Float64() < s.missRate })
	return miss
}

// NewView returns another handle on the same disk, to give to one process.
func (s *FS) NewView() *FS { return &FS{disk: s.disk} }

// Revoke makes this view and its files fail for good, so that a killed process can't clean up after itself.
func (s *FS) Revoke() { s.locked(func() { s.revoked = true }) }

// FlipByte inverts one byte of a file, on the disk and in the cache.
func (s *FS) FlipByte(path string, offset int64) error {
	return s.inspect("flip", path, func() error {
		n := s.find(path)
		if n == nil || offset >= int64(len(n.data)) {
			return fs.ErrNotExist
		}
		n.data[offset] ^= 0xff
		if offset < int64(len(n.storedData)) {
			n.storedData[offset] ^= 0xff
		}
		return nil
	})
}

// FlipRandomByte inverts one byte of one of the files under dir. It returns the file's path, or "" if it found none.
func (s *FS) FlipRandomByte(dir string) string {
	var path string
	var offset int
	files := s.Files(dir)
	s.locked(func() {
		for _, i := range s.rand.Perm(len(files)) {
			if n := s.find(files[i]); n != nil && len(n.data) > 0 {
				path, offset = files[i], s.rand.IntN(len(n.data))
				return
			}
		}
	})
	if s.FlipByte(path, int64(offset)) != nil {
		return ""
	}
	return path
}

// Files returns the path of every file under dir, in a fixed order.
func (s *FS) Files(dir string) (paths []string) {
	var walk func(path string, n *node)
	walk = func(path string, n *node) {
		if !n.isFolder() {
			paths = append(paths, path)
		}
		for _, name := range n.names() {
			walk(filepath.Join(path, name), n.children[name])
		}
	}
	s.locked(func() {
		if n := s.find(dir); n != nil {
			walk(dir, n)
		}
	})
	return paths
}
