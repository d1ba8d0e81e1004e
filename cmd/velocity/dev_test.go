package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// A devRun is `velocity dev` as a user sees it: its output and its cluster.json.
type devRun struct {
	*exec.Cmd
	curl  string
	Nodes []struct {
		Name    string   `json:"name"`
		PID     int      `json:"pid"`
		HTTP    string   `json:"http"`
		DataDir string   `json:"data_dir"`
		Argv    []string `json:"argv"`
	} `json:"nodes"`
}

func background(t *testing.T, argv ...string) (command *exec.Cmd, outputFile string) {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	must.Succeed(t, err)
	defer output.Close()
	command = exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = output, output
	must.Succeed(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // it has usually ended
		_ = command.Wait()
		if text, _ := os.ReadFile(output.Name()); t.Failed() {
			t.Logf("%v printed:\n%s", argv[1:], text)
		}
	})
	return command, output.Name()
}

func startDev(t *testing.T, dir string, args ...string) *devRun {
	t.Helper()
	command, outputFile := background(t, append([]string{
		devtest.Binary(t), "dev", "--dir", dir, "--shards=4", "--memory=512MiB",
	}, args...)...)
	run := &devRun{Cmd: command}
	devtest.Eventually(t, func() error {
		output, _ := os.ReadFile(outputFile)
		run.curl = regexp.MustCompile(`curl .*\n`).FindString(string(output))
		if run.curl == "" {
			return fmt.Errorf("no curl command in:\n%s", output)
		}
		return nil
	})
	manifest, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	must.Succeed(t, err)
	must.Succeed(t, json.Unmarshal(manifest, run))
	return run
}

func devFolder(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "it's a cluster")
	t.Cleanup(func() {
		for _, name := range []string{"n1", "n2", "n3", "n4"} {
			must.Succeed(t, witness.Remove(filepath.Join(dir, name)))
		}
	})
	return dir
}

// expectCount runs the printed curl command under an id, until it gets the count that is wanted.
func (r *devRun) expectCount(t *testing.T, id string, want int) {
	t.Helper()
	needs.Program(t, "curl")
	devtest.Eventually(t, func() error {
		reply, err := exec.Command("sh", "-c", strings.Replace(r.curl, "event-1", id, 1)).CombinedOutput()
		must.Succeed(t, err)
		if !strings.Contains(string(reply), fmt.Sprintf(`"card_auths_1h":{"status":"ok","value":%d}`, want)) {
			return fmt.Errorf("want a count of %d in %s", want, reply)
		}
		return nil
	})
}

func (r *devRun) stop(t *testing.T, signal os.Signal) {
	t.Helper()
	must.Succeed(t, r.Process.Signal(signal))
	must.Succeed(t, r.Wait())
	for _, n := range r.Nodes {
		if pid := dirlock.Holder(n.DataDir); pid != 0 {
			t.Errorf("%s is still running, as process %d", n.Name, pid)
		}
	}
}

func TestDevKeepsItsDataThroughKillsAndRestarts(t *testing.T) {
	dir := devFolder(t)
	run := startDev(t, dir, "--port=0")
	run.expectCount(t, "a", 1)
	second := devtest.Run(t, "dev", "--dir", dir, "--port=0")
	if second.Code != exitFailed || !strings.Contains(second.Stderr, "is in use by process") {
		t.Errorf("a second dev on the folder gave %+v", second)
	}

	lost := run.Nodes[1]
	must.Succeed(t, syscall.Kill(lost.PID, syscall.SIGKILL))
	run.expectCount(t, "b", 2)
	must.Succeed(t, os.RemoveAll(lost.DataDir))
	background(t, lost.Argv...)
	expectEventually(t, "Shards: 4 ok", "status", "--addr", lost.HTTP)
	run.stop(t, os.Interrupt)

	again := startDev(t, dir, "--port=0")
	again.expectCount(t, "c", 3)
	for i, n := range again.Nodes {
		if n.HTTP != run.Nodes[i].HTTP || n.Name != fmt.Sprint("n", i+1) {
			t.Errorf("%s is at %s, and was at %s", n.Name, n.HTTP, run.Nodes[i].HTTP)
		}
		must.Succeed(t, syscall.Kill(n.PID, syscall.SIGKILL))
	}
	again.stop(t, syscall.SIGTERM)

	_, port, _ := net.SplitHostPort(run.Nodes[2].HTTP)
	moved := startDev(t, dir, "--port", port, "--tls")
	if moved.Nodes[0].HTTP != run.Nodes[2].HTTP {
		t.Errorf("the first node is at %s, not on port %s", moved.Nodes[0].HTTP, port)
	}
	moved.expectCount(t, "d", 4)
}

func TestDevResumesWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	dir := devFolder(t)
	run := startDev(t, dir, "--port=0", "--nodes=4")
	run.expectCount(t, "a", 1)
	if removal := devtest.Run(t, "node", "remove", "n1", "--addr", run.Nodes[1].HTTP); removal.Code != 0 {
		t.Fatalf("got %+v", removal)
	}
	run.stop(t, os.Interrupt)

	again := startDev(t, dir, "--port=0")
	again.expectCount(t, "b", 2)
	if len(again.Nodes) != 3 || again.Nodes[0].Name != "n2" {
		t.Errorf("the nodes are %+v", again.Nodes)
	}
}
