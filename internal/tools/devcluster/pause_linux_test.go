package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/testing/must"
)

func TestPauseReturnsOnlyOnceTheProcessHasStopped(t *testing.T) {
	n := &Node{Name: "sleeper", LogFile: filepath.Join(t.TempDir(), "log"), Argv: []string{"sleep", "600"}}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	defer n.Kill()
	for range 100 {
		n.Pause()
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID())); !bytes.Contains(stat, []byte(") T ")) {
			t.Fatalf("its state is %.20q, error %v", stat, err)
		}
		n.Resume()
	}
}

func TestANodeOutlivesTheThreadThatAskedForIt(t *testing.T) {
	release := filepath.Join(t.TempDir(), "release")
	n := &Node{Name: "waiter", LogFile: filepath.Join(t.TempDir(), "log")}
	n.Argv = []string{"sh", "-c", `until [ -e "$0" ]; do sleep 0.01; done; echo alive`, release}
	id := os.Getpid()
	for id == os.Getpid() { // the first thread never ends
		<-thread.Start("starter", thread.Low, func() {
			if id = syscall.Gettid(); id != os.Getpid() {
				if err := n.Start(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for syscall.Tgkill(os.Getpid(), id, 0) == nil {
		time.Sleep(time.Millisecond)
	}
	must.Succeed(t, os.WriteFile(release, nil, 0o600))
	if <-n.Exited(); n.LogTail() != "alive" {
		t.Error("the node ended with the thread")
	}
}
