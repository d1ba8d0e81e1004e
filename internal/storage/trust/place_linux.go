package trust

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf returns a folder's inode and the time when it was made. The device is left out, since a reboot may renumber it.
func birthOf(dir string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Ino, s.Btime.Sec, s.Btime.Nsec)
}
