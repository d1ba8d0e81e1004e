package growth

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/transport/security"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// reach returns a command's arguments with the flags that take it to the cluster's first node.
func reach(c *devcluster.Cluster, args ...string) []string {
	args = append(args, "--addr", c.Nodes[0].Addr)
	if c.TLS != nil {
		args = append(args, "--ca", c.CredentialsFile(security.AuthorityFile), "--token", c.Token)
	}
	return args
}

func succeed(t *testing.T, args []string) {
	t.Helper()
	if result := devtest.Run(t, args...); result.Code != 0 {
		t.Fatalf("%v: %+v", args, result)
	}
}

func fail(t *testing.T, args []string, complaint string) {
	t.Helper()
	if result := devtest.Run(t, args...); result.Code == 0 || !strings.Contains(result.Stderr, complaint) {
		t.Fatalf("%v: %+v; want a failure that says %q", args, result, complaint)
	}
}

// underLoad runs steps while "velocity load" checks every answer, and wants them all right and ok, and then a clean audit.
func underLoad(t *testing.T, c *devcluster.Cluster, steps func()) {
	t.Helper()
	underLoadFrom(t, devtest.Binary(t), c, steps)
}

// underLoadFrom is underLoad with the Go client of some binary.
func underLoadFrom(t *testing.T, binary string, c *devcluster.Cluster, steps func()) {
	t.Helper()
	args := reach(c, "load", "--json", "--rate=200", "--scenario=hot-key=50", "--reads=0.1", "--duration=5m", "--timeout=5s")
	load := exec.CommandContext(t.Context(), binary, args...)
	var output bytes.Buffer
	load.Stdout = &output
	progress, _ := load.StderrPipe() // fails only after Start
	if err := load.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "p99"); {
		t.Log(lines.Text())
	}
	go func() { _, _ = io.Copy(io.Discard, progress) }()

	steps()

	var r report.Report
	if err := load.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if exit := load.Wait(); json.Unmarshal(output.Bytes(), &r) != nil {
		t.Fatalf("the load ended with %v, and printed %s", exit, &output)
	}
	t.Logf("%d answers checked, the slowest after %.0f ms", r.Checked, r.Max)
	if r.Checked == 0 || r.Wrong > 0 || len(r.Flagged) > 0 {
		t.Errorf("not every answer was right and ok:\n%s", &r)
	}
	succeed(t, reach(c, "audit"))
}

func join(t *testing.T, c *devcluster.Cluster, zone string) *devcluster.Node {
	t.Helper()
	n, err := c.AddNode(zone)
	if err != nil {
		t.Fatal(err)
	}
	devtest.Restart(t, n)
	return n
}

// awaitReplicas waits until nothing moves, and the nodes that are up are the given ones, each serving so many replicas.
func awaitReplicas(t *testing.T, c *devcluster.Cluster, want map[string]int) {
	t.Helper()
	devtest.Eventually(t, func() error {
		status, err := c.Admin.Status(t.Context())
		if err != nil {
			return err
		}
		held, served := map[string]int{}, map[string]int{}
		for _, n := range status.Nodes {
			if n.Up {
				held[n.Name], served[n.Name] = n.Replicas, n.Serving
			}
		}
		if len(status.Moves) > 0 || !maps.Equal(held, want) || !maps.Equal(served, want) ||
			status.Control.Serving != len(status.Control.Seats) {
			return fmt.Errorf("nodes hold %v and serve %v, want %v; moves %v; control %+v",
				held, served, want, status.Moves, status.Control)
		}
		return nil
	})
}
