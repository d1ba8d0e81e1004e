package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/knownbug"
)

// controlApart returns a cluster whose last three nodes have the control shard, and nothing else.
func controlApart(t *testing.T) *world {
	t.Helper()
	w := oneShard(t, 6)
	w.operator.moveControl(4, 5, 6)
	return w
}

// With the control shard apart, the other is intact, and only down when that goes on.
func TestAChangeOfFeaturesThatAnAcceptedRiskUndoesFlagsAllKeys(t *testing.T) {
	t.Parallel()
	for _, w := range []*world{fork(t, 3), controlApart(t)} {
		nodes := len(w.machines)
		behind, emptied := w.machines[nodes-1], w.machines[nodes-2]
		behind.kill()
		w.operator.rekey(2)
		applied := w.newestMap().Features
		w.operator.resumeFrom(behind, emptied)
		w.awaitHealth("after the return")
		w.mustAwait("the backfill", w.resharded)
		w.Run(time.Second)
		if w.newestMap().Features.Matches(applied) {
			t.Fatalf("with %d nodes, the change wasn't undone", nodes)
		}
		for _, v := range w.spends(w.callers[0], w.ledger.groups[0]) {
			if v.Status == answer.OK {
				t.Errorf("with %d nodes, a spend is %+v", nodes, v)
			}
		}
	}
}

func TestARiskOnTheControlShardFlagsNothingIfItUndoesNoFeatures(t *testing.T) {
	t.Parallel()
	w := controlApart(t)
	w.operator.resumeFrom(w.machines[5], w.machines[4])
	if w.bringAllBack(); w.newestMap().Resumed == 0 || len(w.newestMap().Losses) > 0 {
		t.Errorf("the control shard resumed at %d, with the losses %+v", w.newestMap().Resumed, w.newestMap().Losses)
	}
}

// Both disks that had the tombstones are lost. So `accept-loss` says to repeat erasures.
func TestLimitAnAcceptedRiskUndoesAnErasureThatNoDiskHasAnyMore(t *testing.T) {
	t.Parallel()
	w := fork(t, 3)
	g := w.ledger.groups[0]
	w.machines[2].kill()
	w.operator.mustErase(g)
	w.operator.resumeFrom(w.machines[2], w.machines[:2]...)
	w.awaitHealth("after the return")
	w.Run(10 * time.Second)
	if !w.newestMap().HasOpenLoss() {
		t.Error("no loss is flagged")
	}
	var wrong error
	if erased := (event.Sequence{}).With(g.tombstones); !erased.Within(w.newestMap().Tombstones) {
		wrong = errors.New("the tombstones are gone")
	}
	knownbug.Limit(t, "an accepted risk undoes an erasure", wrong, "the tombstones are gone")
	g.tombstones, g.keepsErasure = nil, false // so the final audit expects the cards to count again
}

// All seats move to the last three nodes. The first then starts from an older folder, on the other side of a cut.
// The command would have needed a false `--stopped`.
func TestLimitAShardRunsTwiceIfNodesThatAreSaidToBeStoppedRun(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 1, Risks: true})
	w.gentle = false
	former, present := w.machines[:3], w.machines[3:]
	older := former[0].disk.Clone()
	for _, m := range former {
		drain(m)
		w.Run(time.Second)
		w.awaitHealth("after a drain")
	}
	for _, m := range former {
		cutLinks(m, "is cut from the present holders", true, true, present)
		m.cutPower()
	}
	former[0].disk = older
	former[0].start()
	w.operator.accept(former[0], former[1:]...)
	var wrong error
	if former[0].serves() && present[0].serves() {
		wrong = errors.New("both sides serve")
	}
	knownbug.Limit(t, "an accepted risk runs a shard twice", wrong, "both sides serve")
	for _, m := range former {
		m.cutPower()
		m.wipe()
		m.debts = nil
	}
	clear(w.network.cut)
}
