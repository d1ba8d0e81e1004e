package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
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
