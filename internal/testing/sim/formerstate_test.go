package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

func TestOlderCopiesOfFormerSeatsDontOutrankThePresentOnes(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 6)
	former, present := w.machines[:3], w.machines[3:]
	moveOff := func(machines []*machine) (undo []func()) {
		for _, m := range machines {
			undo = append(undo, drain(m))
			w.Run(2 * time.Second)
		}
		w.mustAwait("the drains", func() bool {
			return !slices.ContainsFunc(machines, func(m *machine) bool { return len(m.node.Status().Shards) > 0 })
		})
		return undo
	}
	undrains := moveOff(present)
	w.resumeUnobserved(former, func() {
		for _, undrain := range undrains {
			undrain()
			w.Run(2 * time.Second)
		}
		moveOff(former)
	})
	h := twoHistories{world: w, t: t, first: w.newestMap().Features}
	h.storeUnder(former[0].node.Map(), "meanwhile")
	w.Run(time.Second)
	for _, m := range present {
		m.start()
	}
	if w.RunUntil(func() bool {
		return slices.ContainsFunc(present, func(m *machine) bool { return m.up() && len(m.node.Status().KeptLogs) > 0 })
	}, 20*time.Second) {
		t.Fatal("a present seat has given up its log")
	}
	if !present[0].node.Ready() {
		t.Fatal("the present seats don't serve")
	}
	w.mustCallNothingOK(t)
	w.salvageAllForkedFrom(present[0])
	w.operator.acceptLoss()
	if _, found := h.labelsOn(present[0])["meanwhile"]; !found {
		t.Error("the event that the former seats took is lost")
	}
}

func TestAFolderWithoutAMapForgetsItsTombstones(t *testing.T) {
	t.Parallel()
	other := oneShard(t, 3)
	other.operator.mustErase(other.ledger.groups[0])
	other.operator.awaitErasures()
	const head = dataDir + "/tombstones.head"
	left := must.Get(vfs.ReadChecked(other.machines[0].disk, head))

	w := oneShard(t, 3)
	m := w.machines[0]
	m.kill()
	must.Succeed(t, m.disk.RemoveAll(dataDir))
	must.Succeed(t, m.disk.MkdirAll(dataDir))
	must.Succeed(t, vfs.WriteAtomic(m.disk, head, left))
	m.debts = nil
	w.startAndAwait(w.machines[:1])
	m.kill()
	w.startAndAwait(w.machines[:1])
	if count := w.newestMap().Erased.Count; count != 0 {
		t.Fatalf("the cluster has %d tombstones of another", count)
	}
}

func TestANewerDiskHandsItsEventsBackThoughNoLossIsOnRecord(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	var newer *simfs.FS
	var wanted []answer.Value
	allSpends := func() (all []answer.Value) {
		for _, g := range w.ledger.groups {
			all = append(all, w.spends(w.callers[0], g)...)
		}
		slices.SortFunc(all, func(a, b answer.Value) int { return cmp.Compare(a.Value, b.Value) })
		return all
	}
	w.resumeUnobserved(w.machines, func() {
		w.Run(5 * time.Second)
		newer, wanted = w.machines[0].disk.Clone(), allSpends()
	})
	if slices.Equal(allSpends(), wanted) {
		t.Fatal("the older copies lack nothing")
	}
	w.machines[0].cutPower()
	w.machines[0].disk, w.machines[0].debts = newer, nil
	w.startAndAwait(w.machines)
	if w.Run(15 * time.Second); !w.newestMap().HasOpenLoss() {
		t.Error("nothing is flagged, though the other disks may have had more")
	}
	w.operator.acceptLoss()
	w.Run(2 * time.Second)
	if got := allSpends(); !slices.Equal(got, wanted) {
		t.Errorf("got %v, want %v", got, wanted)
	}
}
