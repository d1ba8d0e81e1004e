package server

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

// No event tells of a sync, but a node has no other reason to open its folder's parent.
func TestANewDataFolderIsSyncedIntoItsParent(t *testing.T) {
	t.Parallel()
	parent, secret := t.TempDir(), filepath.Join(t.TempDir(), "secret")
	must.Succeed(t, security.EnsureSecret(secret))
	events := must.Get(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	defer unix.Close(events)
	must.Get(unix.InotifyAddWatch(events, parent, unix.IN_OPEN))
	result := devtest.Run(t, "serve", "--name", "n1", "--secret-file", secret, "--data-dir", filepath.Join(parent, "data"), "--listen", "127.0.0.1:99999")

	const nameLengthAt = 12
	buf := make([]byte, 64<<10)
	size, _ := unix.Read(events, buf) // an error means that there is no event
	for at := 0; at < size; at += unix.SizeofInotifyEvent + int(buf[at+nameLengthAt]) {
		if buf[at+nameLengthAt] == 0 { // it is about the watched folder itself
			return
		}
	}
	t.Errorf("the parent was never opened by a start that ended with %+v", result)
}
