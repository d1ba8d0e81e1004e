package admission

import (
	"cmp"
	"time"
)

// quickest is a gate's quickest answer from any shard, since some time and in the period before.
type quickest struct{ took, since, before time.Duration }

// NoteAnswer takes a call that the shard has answered, some time after it was sent and with some time left.
func (f *Flow[C]) NoteAnswer(took, left, now time.Duration) {
	f.window.NoteAnswer(took, left, now)
	q := &f.gate.quickest
	q.took = min(cmp.Or(q.took, took), took)
	if now-q.since >= resizeEvery {
		*q = quickest{since: now, before: q.took}
	}
}

// RoundTrip returns what the quickest recent answer took. So it shows a queue that all shards share, and not a slow shard.
func (g *Gate[C]) RoundTrip() time.Duration { return g.quickest.before }
