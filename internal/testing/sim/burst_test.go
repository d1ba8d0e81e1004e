package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// A burst fills frames, entries, fetches and pushes, which the traffic of a seed is too thin for.
// The nodes have the memory for it. With the least that a seed may pick, such a burst can be overload without any fault.
func TestABurstIsAnsweredThoughANodeFailsInTheMiddle(t *testing.T) {
	t.Parallel()
	for run := range 6 {
		w := calmWorldOf(t, Options{Seed: uint64(1 + run/2), Seats: 3, Nodes: 3, Shards: 1 + run%2, Memory: 16 << 20})
		for _, strike := range []fault{kill, cutPower, isolate, hangDisk, lagWorkers} {
			victim := pick(w, w.machines...)
			w.callers[0].avoids = 1 << victim.id // so it has to fetch
			burst := func() {
				for range 100 {
					for range 8 {
						w.traffic.write(pick(w, w.callers...))
					}
					w.Run(w.upTo(200 * time.Microsecond))
				}
			}
			burst()
			undo := strike(victim)
			burst()
			w.Run(time.Second)
			undo()
			w.callers[0].avoids = 0
			w.awaitHealth("after a burst")
			w.Run(time.Second)
		}
	}
}

// What one replica took alone would reach the others by the log, and keep them full for as long as it was quicker than they.
func TestNoReplicaTakesWritesWhileTheOthersStreamsAreTooFarBehind(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 2 << 20})
	w.gentle = false
	slow := w.machines[1:]
	for _, m := range slow {
		m.host.Hold(host.Stream)
	}
	for n := 0; w.traffic.record(w.callers[0]).Outcome == answer.Stored; n++ {
		if n > 10_000 {
			t.Fatal("no stream ever fell too far behind")
		}
	}
	w.Run(2 * time.Second)
	quick := w.machines[0].node.Replica(0)
	logged := func() (rows int) { // its index moves with comparisons too
		must.Succeed(t, withView(quick, func(v inspect.View) error { return v.Rows(func(*event.Row) error { rows++; return nil }) }))
		return rows
	}
	before := logged()
	for n := range 20 {
		w.traffic.plainCall(w.callers[0], n, true, ignore)
		w.Run(10 * time.Millisecond)
	}
	w.Run(2 * time.Second)
	if pending, after := quick.Status().PendingRows, logged(); pending > 0 || after != before || before == 0 {
		t.Errorf("n1 went from %d logged rows to %d, and holds %d besides", before, after, pending)
	}
	for _, m := range slow {
		m.host.Release(host.Stream)
	}
	w.Run(3 * time.Second)
	w.traffic.mustRecord(t, w.callers[0])
}

// The log makes room on each replica at another moment. If each gave it to the next write, none would have a majority.
func TestMostOfWhatAnOverloadedLogTakesIsAcknowledged(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 64 << 20, Unlogged: 8 << 10})
	w.gentle = false
	for i, m := range w.machines {
		defer w.network.hinderKind(hindrance{to: m, kind: raftMessage, delay: time.Duration(20+30*i) * time.Millisecond})()
	}
	var acknowledged int64
	for range 10_000 {
		c := pick(w, w.callers...)
		r, b, head := w.traffic.compose(c.setClock())
		w.traffic.submit(c, r, b, head, func(r *request) {
			if r.Outcome == answer.Stored {
				acknowledged++
			}
		})
		w.Run(500 * time.Microsecond)
	}
	w.Run(3 * time.Second)
	w.awaitQuiet() // the audit compares the replicas, which must be at one position
	must.Succeed(t, w.examiner.audit())
	logged := w.machines[0].node.Replica(0).Status().Counts.RecomputedCopies
	t.Logf("%d events were acknowledged, and %d rows logged", acknowledged, logged)
	if logged > 5000 || acknowledged < logged/2 { // a strict write takes two rows
		t.Fail()
	}
	w.traffic.mustRecord(t, w.callers[0])
}
