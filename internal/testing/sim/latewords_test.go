package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/knownbug"
)

func (w *world) drainAll(machines []*machine) (undo []func()) {
	for _, m := range machines {
		undo = append(undo, drain(m))
		w.Run(2 * time.Second)
		w.mustAwait("the drain", func() bool { return len(m.node.Status().Shards) == 0 })
	}
	return undo
}

func (w *world) emptyInTurn(machines []*machine) {
	for _, m := range machines {
		m.cutPower()
		m.wipe()
		m.debts = nil
		w.startAndAwait(machines)
	}
}

// lossesOnceTheObserverReturns has three of seven nodes resume from older copies. Of the others, only the fourth remembers them.
func lossesOnceTheObserverReturns(t *testing.T, meanwhile func(w *world, moveSeats func())) int {
	t.Helper()
	w := oneShard(t, 7)
	resumed, observer, spares := w.machines[:3], w.machines[3], w.machines[4:]
	undrains := w.drainAll(w.machines[3:])[1:]
	w.resumeUnobserved(resumed, func() {})
	meanwhile(w, func() {
		for _, m := range spares {
			m.remove(t, dataDir+"/observed*")
		}
		w.startAndAwait(spares)
		for _, undrain := range undrains {
			undrain()
			w.Run(2 * time.Second)
		}
		w.drainAll(resumed)
	})
	if len(w.newestMap().Losses) > 0 {
		t.Fatal("the loss was found without the observer")
	}
	observer.start()
	w.Run(10 * time.Second)
	w.operator.acceptLoss()
	return len(w.newestMap().Losses)
}

func TestALateObserverIsHeardWhateverBecameOfTheResumedNodes(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world, func()){
		"emptied": func(w *world, _ func()) { w.emptyInTurn(w.machines[:3]) },
		"drained": func(w *world, moveSeats func()) {
			moveSeats()
			w.Run(time.Second)
			w.reboot(w.machines[:3])
		},
		"drained and emptied": func(w *world, moveSeats func()) {
			moveSeats()
			w.emptyInTurn(w.machines[:3])
		},
		"resumed often": func(w *world, _ func()) {
			w.traffic.sendTraffic(w.Now() + 5*time.Second)
			w.Run(5*time.Second + longestRequest)
			for range 9 {
				w.reboot(w.machines[:3])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if losses := lossesOnceTheObserverReturns(t, meanwhile); losses != 1 {
				t.Errorf("%d losses are on record", losses)
			}
		})
	}
}

// The observer's map has the same version as the cluster's, or an earlier one.
func TestALateObserverIsHeardByCopiesFromBeforeTheUpgradeWhoseMapHasChanged(t *testing.T) {
	t.Parallel()
	for _, changes := range []int{1, 3} {
		w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Risks: true, Active: version.Second})
		w.drainAll(w.machines[3:])
		w.resumeUnobserved(w.machines[:3], func() {
			w.operator.changeMap(func(next *cluster.Map) { next.Active = version.Third })
		})
		w.makeMaps(changes)
		for range 2 { // the loss mustn't count twice
			w.machines[3].start()
			if w.Run(10 * time.Second); len(w.newestMap().Losses) != 1 {
				t.Fatalf("the losses are %+v", w.newestMap().Losses)
			}
			w.salvageAllForkedFrom(w.machines[0])
			w.operator.acceptLoss()
			w.reboot(w.machines)
		}
	}
}

// Neither side's map names a node of the other.
func TestLimitRemovedNodesOnOlderCopiesRunBesideTheirCluster(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 6)
	former, present := w.machines[:3], w.machines[3:]
	joiners := w.newestMap().Nodes[3:]
	keepOnly := func(first, end int) {
		w.Run(5 * time.Second)
		w.operator.changeMap(func(next *cluster.Map) { next.Nodes = next.Nodes[first:end] })
		w.Run(2 * time.Second)
	}
	w.drainAll(present)
	keepOnly(0, 3)
	var older []*simfs.FS
	for _, m := range former {
		older = append(older, m.disk.Clone())
	}
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes = append(next.Nodes, joiners...) })
	w.Run(2 * time.Second)
	w.drainAll(former)
	members := w.newestMap().Nodes
	keepOnly(3, 6)
	for i, m := range former {
		m.cutPower()
		m.disk, m.debts = older[i], nil
	}
	w.Run(10 * time.Second)
	for _, m := range former {
		m.start()
	}
	var wrong error
	if w.Run(20 * time.Second); former[0].serves() && present[0].serves() {
		wrong = errors.New("both sides serve")
	}
	knownbug.Limit(t, "removed nodes on older copies run as a second cluster", wrong, "both sides serve")
	for _, m := range former {
		m.cutPower()
		m.wipe()
		m.debts = nil
	}
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes = members })
	w.Run(2 * time.Second)
}
