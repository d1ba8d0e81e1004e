package growth

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const oldEvents = 600

// A history is events of the last 25 days, and what the cluster first exported of them.
type history struct {
	end             time.Time
	events, buckets []string
}

func (h *history) timeOf(i int) time.Time { return h.end.Add(-time.Duration(i) * time.Hour) }

func importHistory(t *testing.T, c *devcluster.Cluster) *history {
	t.Helper()
	h, file := &history{end: time.Now().Add(-time.Hour).Truncate(time.Second)}, filepath.Join(t.TempDir(), "old.jsonl")
	var lines []byte
	for i := range oldEvents {
		lines = append(append(lines, must.Get(json.Marshal(map[string]any{
			"id": fmt.Sprint("old-", i), "type": "auth", "time": h.timeOf(i),
			"fields": map[string]any{"card": fmt.Sprint("card-", i%50), "device": fmt.Sprint("device-", i%70)},
		}))...), '\n')
	}
	must.Succeed(t, os.WriteFile(file, lines, 0o600))
	succeed(t, reach(c, "import", file))
	h.events, h.buckets = exportOld(t, c, "events", `"old-`), exportOld(t, c, "buckets", "_30d")
	if len(h.events) != oldEvents || len(h.buckets) < oldEvents/2 {
		t.Fatalf("the history has %d events and %d buckets", len(h.events), len(h.buckets))
	}
	return h
}

// exportOld returns the sorted lines that have a text, without their notes.
func exportOld(t *testing.T, c *devcluster.Cluster, what, text string) (lines []string) {
	t.Helper()
	result := devtest.Run(t, reach(c, "export", what)...)
	if result.Code != 0 {
		t.Fatal(result.Stderr)
	}
	for line := range strings.Lines(result.Stdout) {
		var row struct {
			ID, Feature, Key string
			Fields           map[string]any
			Start, Value     any
		}
		if must.Succeed(t, json.Unmarshal([]byte(line), &row)); strings.Contains(line, text) {
			lines = append(lines, fmt.Sprint(row))
		}
	}
	slices.Sort(lines)
	return lines
}

// check wants each event exported once, each bucket too, and every id still known.
func (h *history) check(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	if events := exportOld(t, c, "events", `"old-`); !slices.Equal(events, h.events) {
		t.Errorf("%d events are exported, where there were %d", len(events), len(h.events))
	}
	buckets := exportOld(t, c, "buckets", "_30d")
	isNew := func(bucket string) bool { return !slices.Contains(h.buckets, bucket) } // as one of the load's may be
	if buckets = slices.DeleteFunc(buckets, isNew); !slices.Equal(buckets, h.buckets) {
		t.Errorf("%d buckets are exported, where there were %d", len(buckets), len(h.buckets))
	}
	caller := dial(t, c.Nodes[0])
	for i := range 22 { // older ones can only be imported
		reply := must.Get(caller.Record(devtest.Context(t), client.Event{
			ID: fmt.Sprint("old-", i), Type: "auth", Time: h.timeOf(i),
			Fields: []client.Field{client.Text("card", fmt.Sprint("card-", i%50)), client.Text("device", fmt.Sprint("device-", i%70))},
		}))
		if f, _ := reply.Feature("card_auths_30d"); !reply.Duplicate || f.Status != client.OK || f.Value != oldEvents/50 {
			t.Fatalf("event %d, sent again, got %+v", i, reply)
		}
	}
}

func awaitShards(t *testing.T, c *devcluster.Cluster, want int) {
	t.Helper()
	devtest.Eventually(t, func() error {
		status, err := c.Admin.Status(t.Context())
		if err == nil && (len(status.Shards) != want || status.Resharding != nil) {
			err = fmt.Errorf("there are %d shards: %+v", len(status.Shards), status.Resharding)
		}
		return err
	})
}

func TestShardsFollowTheNodesUnderLoad(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Zones: 3, Args: []string{"--replace-after=5s"}})
	h := importHistory(t, c)
	underLoad(t, c, func() {
		join(t, c, "z1")
		join(t, c, "z2")
		awaitStatus(t, c, "Standing by: n4 and n5")
		join(t, c, "z3")
		awaitStatus(t, c, "Going from 1 to 2 shards")
		awaitShards(t, c, 2)
		awaitReplicas(t, c, map[string]int{"n1": 1, "n2": 1, "n3": 1, "n4": 1, "n5": 1, "n6": 1})
		h.check(t, c)

		succeed(t, reach(c, "node", "remove", "n2", "--no-wait")) // so the first shard goes, with every old event's home
		succeed(t, reach(c, "node", "remove", "n3"))
		awaitShards(t, c, 1)
		awaitReplicas(t, c, map[string]int{"n1": 0, "n4": 1, "n5": 1, "n6": 1})
		h.check(t, c)
	})
}

func TestAnOperatorBringsManyShardsDownToOne(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 20})
	h := importHistory(t, c)
	fail(t, reach(c, "shards", "0"), "1 to 4095, or auto")
	underLoad(t, c, func() {
		if result := devtest.Run(t, reach(c, "shards", "auto")...); result.Code != 0 {
			t.Fatalf("%+v\n%s", result, devtest.Run(t, reach(c, "status")...).Stdout)
		}
	})
	killAll(c)
	must.Succeed(t, os.RemoveAll(c.Nodes[1].DataDir)) // its settings still say 20
	devtest.Restart(t, c.Nodes...)
	awaitReplicas(t, c, map[string]int{"n1": 1, "n2": 1, "n3": 1})
	h.check(t, c)
}
