package admission

import (
	"cmp"
	"time"
)

// quickest is a gate's quickest answer since some time, from any shard.
type quickest struct{ took, since time.Duration }

// NoteAnswer takes a call that the shard has answered, some time after it was sent and with some time left.
func (f *Flow[C]) NoteAnswer(took, left, now time.Duration) {
	f.window.NoteAnswer(took, left, now)
	q := &f.gate.quickest
	q.took = min(cmp.Or(q.took, took), took)
	if now-q.since >= resizeEvery {
		f.gate.group.roundTrip.Store(int64(q.took))
		*q = quickest{since: now}
	}
}

// RoundTrip returns what the quickest recent answer took. So it shows a queue that all shards share, and not a slow shard.
func (g *Group) RoundTrip() time.Duration { return time.Duration(g.roundTrip.Load()) }
