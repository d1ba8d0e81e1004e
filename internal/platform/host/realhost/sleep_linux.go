package realhost

import (
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/platform/thread"
)

// Sleep implements host.Sleeper.
func (*Host) Sleep(d time.Duration) {
	thread.NewTurn()
	span := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&span, nil) // fails only when a signal ends it early
}
