package kafka_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func (r *rig) run(args ...string) {
	r.t.Helper()
	if result := devtest.Run(r.t, append(args, "--addr", r.Nodes[0].Addr)...); result.Code != 0 {
		r.t.Fatalf("got %+v", result)
	}
}

func TestAnOldRecordDoesntBringBackAnErasedIdentifier(t *testing.T) {
	t.Parallel()
	const idMemory = 2 * time.Second
	path := filepath.Join(t.TempDir(), "features.yaml")
	must.Succeed(t, os.WriteFile(path, []byte("id_memory: "+idMemory.String()+`
fields: {card: key, device: key, amount: integer}
features: [{name: n, events: auth, by: card, window: 30d}, {name: d, events: auth, by: device, window: 30d}]`), 0o600))
	r := newRigOf(t, devcluster.Options{Nodes: 1, Features: path})
	must.Get(r.velocity.Record(t.Context(), client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "c"), client.Text("device", "d")}}))
	r.run("erase", "card=c", "--yes")
	replay := payment("a", "c", -3*time.Second)
	r.produce(replay, payment("new", "c", -3*time.Second))
	time.Sleep(time.Until(replay.Timestamp) + idMemory)
	r.consumeAll(topic, "g")
	r.expect("n", "c", 1)
}
