package sim

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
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
	for _, m := range present {
		m.start()
	}
	if w.RunUntil(func() bool {
		return slices.ContainsFunc(present, func(m *machine) bool { return m.up() && len(m.node.Status().KeptLogs) > 0 })
	}, 20*time.Second) {
		t.Fatal("a present seat has given up its log")
	}
	var waits error
	if !present[0].node.Ready() {
		waits = errors.New("the present seats don't serve")
	}
	knownbug.Shows(t, "older copies of former seats keep the present ones from resuming", waits)
	for _, m := range former {
		m.cutPower()
	}
	w.startAndAwait(present)
	w.saboteur.loseDisks(former...)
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
	w.Run(15 * time.Second)
	if got := allSpends(); !slices.Equal(got, wanted) {
		t.Errorf("got %v, want %v", got, wanted)
	}
}

func TestADivergedLogWithOtherFieldsIsKeptUnread(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 3)
	m, base := w.machines[0], w.newestMap().Features
	declare := func(name string) {
		wanted := w.operator.edited(func(*feature.Feature) {})
		wanted.Fields = append(slices.Clip(base.Fields), feature.Field{Name: name, Type: feature.Key})
		w.operator.roll(wanted)
	}
	var newer *simfs.FS
	w.resumeUnobserved(w.machines, func() {
		declare("lost")
		w.Run(5 * time.Second)
		newer = m.disk.Clone()
	})
	declare("later")
	for range 5 { // so that the newer disk's map is behind
		w.operator.changeMap(func(*cluster.Map) {})
		w.Run(time.Second)
	}
	m.cutPower()
	m.disk, m.debts = newer, nil
	m.start()
	w.Run(20 * time.Second)
	if kept := slices.DeleteFunc(m.node.Status().KeptLogs, files.OfControlShard); len(kept) != 1 {
		t.Errorf("the kept logs are %v", kept)
	}
	w.saboteur.loseDisks(m)
}
