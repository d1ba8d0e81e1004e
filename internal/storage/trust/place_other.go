//go:build !linux

package trust

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf returns a folder's inode.
func birthOf(dir string) string {
	var s unix.Stat_t
	if unix.Stat(dir, &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Ino)
}
