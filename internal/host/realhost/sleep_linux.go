package realhost

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sleep implements host.Sleeper.
func (*Host) Sleep(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	for unix.Nanosleep(&left, &left) == unix.EINTR { //nolint:errorlint // a bare errno
	}
}
