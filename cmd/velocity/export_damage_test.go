package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// damageLoggedID changes a byte of an event's id, given some of it, in a node's log of shard 0.
func damageLoggedID(t *testing.T, n *devcluster.Node, id string) {
	t.Helper()
	for _, path := range must.Get(filepath.Glob(filepath.Join(n.DataDir, "shards", "0", "log", "*.log"))) {
		if at := bytes.Index(must.Get(os.ReadFile(path)), []byte(id)); at >= 0 {
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			_, err := file.WriteAt([]byte{id[0] ^ 4}, int64(at))
			must.Succeed(t, errors.Join(err, file.Close()))
			return
		}
	}
	t.Fatalf("%s hasn't logged %s", n.Name, id)
}

func TestAnExportOfBucketsPassesOverAReplicaThatKnowsOfItsDamage(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	seats := must.Get(c.Admin.Status(devtest.Context(t))).Shards[0].Seats
	seat := func(i int) *devcluster.Node {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool { return n.Name == seats[i] })]
	}
	damaged, sound, down := seat(0), seat(1), seat(2)
	closed := time.Now().Add(-20 * time.Minute).Format(time.RFC3339)
	const marked = "ZQXJKWVYGHBMPLFU" // like nothing else, so compression leaves it whole
	for batch := range 40 {
		var events []string
		for i := range 500 {
			events = append(events, fmt.Sprintf(`{"id":"event-%d","type":"auth","time":%q,"fields":{"card":"%[1]d"}}`, batch*500+i, closed))
		}
		if batch == 35 { // most buckets are written before the export comes to it
			events[250] = strings.Replace(events[250], "event-", "<<<<"+marked+">>>>", 1)
		}
		call(t, c, sound, http.MethodPost, "/v1/events/batch?timeout_ms=20000", `{"events":[`+strings.Join(events, ",")+`]}`)
	}
	expectOutput(t, c, "recompute", 0)
	down.Kill()
	damageLoggedID(t, damaged, marked)
	devtest.Eventually(t, func() error {
		devtest.Run(t, "audit", "--addr", sound.Addr)
		if status := devtest.Run(t, "status", "--addr", sound.Addr); !strings.Contains(status.Stdout, "rebuild its damaged log") {
			return fmt.Errorf("the damage wasn't found: %+v", status)
		}
		return nil
	})

	for range 10 { // an export passes over the damaged replica during an election anyway
		result := devtest.Run(t, "export", "buckets", "-o", filepath.Join(t.TempDir(), "out"), "--addr", sound.Addr)
		if result.Code != 0 {
			t.Fatal(result.Stderr)
		}
	}
}
