package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

// A tally counts the runs of a replica that have become exact.
type tally struct{ vouched, recomputed int64 }

func turnsWorld(t *testing.T) *world {
	t.Helper()
	return calmWorldOf(t, Options{
		Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 16 << 20, LogFile: 4 << 10, RecomputeEvery: 6 * time.Second,
	})
}

// mustRecordNew stores an event that has no other copy.
func (tr *traffic) mustRecordNew(t *testing.T) {
	t.Helper()
	g, a := tr.ledger.newAttempt()
	r := &request{group: g, keys: a.keys, attempt: a}
	r.Write, r.Strict = true, g.strict
	b, head := tr.describe(r, a.time)
	if tr.call(tr.callers[0], r, b, head).Outcome != answer.Stored {
		t.Fatalf("at %v an event was %s", tr.Now(), r.Outcome)
	}
}

// tallyWhileWriting returns what each machine that is up does in about 18 steps of the stream.
func (w *world) tallyWhileWriting(t *testing.T, shard cluster.ShardID) map[*machine]tally {
	t.Helper()
	tallies := map[*machine]tally{}
	subtractSoFar := func() {
		for _, m := range w.machines {
			if m.up() {
				counts := m.node.Replica(shard).Status().Counts
				tallies[m] = tally{counts.VouchedRuns - tallies[m].vouched, counts.RecomputedRuns - tallies[m].recomputed}
			}
		}
	}
	for _, events := range []int{20, 100} { // the first ones bring the replicas into step
		for range events {
			w.traffic.mustRecordNew(t) // a copy that displaces another has every replica recompute
			w.Run(300 * time.Millisecond)
		}
		subtractSoFar()
	}
	return tallies
}

func TestEachReplicaRecomputesAThirdOfTheSteps(t *testing.T) {
	t.Parallel()
	w := turnsWorld(t)
	for m, did := range w.tallyWhileWriting(t, 0) {
		if did.recomputed < 4 || did.vouched < 2*(did.recomputed-1) {
			t.Errorf("n%d: %+v", m.id, did)
		}
	}
}

func TestTurnsPassOverADeadSeatUntilItReturns(t *testing.T) {
	t.Parallel()
	w := turnsWorld(t)
	w.machines[0].kill()
	w.Run(3 * time.Second)
	for m, did := range w.tallyWhileWriting(t, 0) {
		if did.recomputed < 4 || did.vouched < did.recomputed-1 {
			t.Errorf("n%d, with one peer: %+v", m.id, did)
		}
	}
	w.machines[0].start()
	w.awaitHealth("after the restart")
	for m, did := range w.tallyWhileWriting(t, 0) {
		if did.vouched <= did.recomputed {
			t.Errorf("n%d, with both: %+v", m.id, did)
		}
	}
}

// wantNoVouchersFrom checks that the others recompute a machine's turns, besides their own.
func (w *world) wantNoVouchersFrom(t *testing.T, silent *machine, shard cluster.ShardID) {
	t.Helper()
	for m, did := range w.tallyWhileWriting(t, shard) {
		if m != silent && (did.vouched == 0 || did.vouched > did.recomputed+1) {
			t.Errorf("n%d: %+v", m.id, did)
		}
	}
}

func TestAReplicaWithCopiedRunsVouchesForNothing(t *testing.T) {
	t.Parallel()
	w := turnsWorld(t)
	w.traffic.sendTraffic(w.Now() + 3*time.Second)
	w.Run(20 * time.Second)
	w.traffic.mustRecord(t, w.callers[0]) // which moves the log's time, for which its segments wait
	w.Run(3 * time.Second)
	copier := w.machines[0]
	copier.loseDisk()
	w.awaitHealth("after the copy")
	if w.wantNoVouchersFrom(t, copier, 0); !copier.hasCopied() {
		t.Error("its runs weren't a copy throughout")
	}
}

func TestASuspectReplicaVouchesForNothing(t *testing.T) {
	t.Parallel()
	w := turnsWorld(t)
	w.traffic.mustRecord(t, w.callers[0])
	suspect := w.machines[0]
	suspect.node.Replica(0).Inspector().Files.NoteDoubt()
	w.Run(time.Second)
	kill(suspect)()
	suspect.config.LongJob.Held = true // so that its audit waits
	w.Run(3 * time.Second)
	w.wantNoVouchersFrom(t, suspect, 0)
	suspect.config.LongJob.Held = false
	w.awaitHealth("after its audit")
	must.Succeed(t, w.examiner.audit())
}
