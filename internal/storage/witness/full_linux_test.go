package witness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// The test runs itself again in namespaces of its own, where it can mount small file systems.
func TestAFullFolderIsPassedOver(t *testing.T) {
	needs.FullRun(t)
	const inside = "VELOCITY_TEST_IN_NAMESPACE"
	if os.Getenv(inside) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if output, err := again.CombinedOutput(); again.ProcessState == nil {
			needs.Missing(t, fmt.Errorf("this system gives no namespaces: %w", err))
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	folders = []string{t.TempDir(), t.TempDir()}
	for _, folder := range folders {
		must.Succeed(t, unix.Mount("tmpfs", folder, "tmpfs", 0, "size=1m"))
		t.Cleanup(func() { must.Succeed(t, unix.Unmount(folder, unix.MNT_DETACH)) })
	}
	filler := filepath.Join(folders[0], "filler")
	must.Succeed(t, os.WriteFile(filler, make([]byte, 1<<20), 0o600))
	w, err := Open("data", 0)
	must.Succeed(t, err)
	fill(w)
	must.Succeed(t, w.Close())

	must.Succeed(t, os.Remove(filler))
	if got := contents(must.Get(Open("data", 0))); got != [6]uint64{1, 2, 3, 4, 5, 6} {
		t.Errorf("once the first folder has room again, the witness has %v", got)
	}
}
