package realhost

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sleep implements host.Sleeper.
func (*Host) Sleep(d time.Duration) {
	span := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&span, nil) // fails only when a signal ends it early
}
