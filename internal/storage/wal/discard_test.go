package wal

import (
	"slices"
	"syscall"
	"testing"

	"example.com/velocity/internal/storage/vfs"
)

func TestADiscardThatIsCutShortLeavesAWholeLogOrADamagedOne(t *testing.T) {
	for ops, done := 0, false; !done; ops++ {
		h := closedLog(t)
		h.disk.CrashAfter(ops)
		done = Discard(h.config()) == nil
		h.disk.Crash()
		if found := h.mustOpen(); !found.Damaged() && (done || !h.whole(found)) {
			t.Fatalf("after %d operations, Open found %+v", ops, found)
		}
	}
}

// An unremovable is a disk on which one file's inode is damaged.
type unremovable struct {
	vfs.FS
	path string
}

func (u unremovable) Remove(path string) error {
	if path == u.path {
		return syscall.EBADMSG
	}
	return u.FS.Remove(path)
}

func TestDiscardsThatFailLeaveNoMoreFiles(t *testing.T) {
	for i := range closedLog(t).disk.Files(testDir) {
		h := closedLog(t)
		config := h.config()
		config.FS = unremovable{h.disk, h.disk.Files(testDir)[i]}
		var left [2][]string
		for attempt := range left {
			if Discard(config) == nil {
				t.Fatal("the discard succeeded")
			}
			left[attempt] = h.disk.Files(testDir)
		}
		if !slices.Equal(left[0], left[1]) {
			t.Errorf("the files went from %v to %v", left[0], left[1])
		}
	}
}
