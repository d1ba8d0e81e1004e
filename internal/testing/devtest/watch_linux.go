package devtest

import (
	"testing"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
)

// OpensFolder reports whether a folder itself is opened while do runs. No event tells of a sync, but syncing a folder takes that.
func OpensFolder(tb testing.TB, dir string, do func()) bool {
	tb.Helper()
	events := must.Get(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	defer unix.Close(events)
	must.Get(unix.InotifyAddWatch(events, dir, unix.IN_OPEN))
	do()

	const nameLengthAt = 12 // an event about the folder itself has no name
	buf := make([]byte, 64<<10)
	size, _ := unix.Read(events, buf) // an error means that there is no event
	for at := 0; at < size; at += unix.SizeofInotifyEvent + int(buf[at+nameLengthAt]) {
		if buf[at+nameLengthAt] == 0 {
			return true
		}
	}
	return false
}
