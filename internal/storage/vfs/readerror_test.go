package vfs_test

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"example.com/velocity/internal/storage/vfs"
)

func TestOnlyTheDisksOwnReadErrorsAreDamage(t *testing.T) {
	failed := func(op string, cause error) error { return &fs.PathError{Op: op, Path: "file", Err: cause} }
	badSector := vfs.ReadError(failed("read", syscall.EIO))
	for _, c := range []struct {
		err           error
		damage, reads bool
	}{
		{badSector, true, true},
		{fmt.Errorf("scan: %w", vfs.ReadError(failed("open", syscall.EBADMSG))), true, true},
		{vfs.ReadError(failed("open", syscall.EMFILE)), false, true},
		{failed("sync", syscall.EIO), false, false},
		{errors.Join(badSector, failed("write", syscall.EIO)), true, false},
		{vfs.Damaged("file", "wrong checksum"), true, false},
	} {
		if damage, reads := errors.Is(c.err, vfs.ErrDamaged), vfs.FailedToRead(c.err); damage != c.damage || reads != c.reads {
			t.Errorf("%v: damage is %v, and only of reading is %v", c.err, damage, reads)
		}
	}
}
