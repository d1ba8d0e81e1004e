package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// A scenario stages one situation. The ledger checks its answers, and the end of the test heals and audits the cluster.

// busyWorld returns a healthy cluster that has just had traffic. Its answers may be flagged.
func busyWorld(t *testing.T, nodes, shards int) *world {
	t.Helper()
	w := calmWorld(t, nodes, shards)
	w.traffic.sendTraffic(w.Now() + time.Second)
	w.Run(time.Second)
	w.gentle = false
	return w
}

// mustAwait is await for something without which a scenario would check nothing.
func (w *world) mustAwait(what string, happened func() bool) {
	if !w.await(happened) {
		w.broke("%s never happened", what)
	}
}

// call submits a request and waits for its answer.
func (tr *traffic) call(c *caller, r *request, b *event.Builder, head event.Head) *request {
	done := false
	tr.submit(c, r, b, head, func(*request) { done = true })
	tr.RunUntil(func() bool { return done }, recoverWithin)
	return r
}

func (tr *traffic) record(c *caller) *request {
	r, b, head := tr.compose(c.setClock())
	return tr.call(c, r, b, head)
}

func (tr *traffic) mustRecord(t *testing.T, c *caller) {
	t.Helper()
	r := tr.record(c)
	for _, v := range r.featureValues() {
		if r.Outcome != answer.Stored || v.Status != answer.OK {
			t.Fatalf("at %v an event was %s, with %+v", tr.Now(), r.Outcome, v)
		}
	}
}

func (w *world) shardOf(r *request, field int) cluster.ShardID {
	var e event.Event
	_ = e.Decode(r.Event) // the coordinator has decoded it
	return w.layout.ShardOf(w.layout.Features.Features[field*featuresPerKey].Group.Route(&e))
}
