package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// withTwoLostJoins has three nodes resume without two that have had most of each shard's seats, and so have the only copies of an event.
func withTwoLostJoins(t *testing.T, resume func(w *world, older []*machine, between func())) *twoHistories {
	t.Helper()
	w := oneShard(t, 5)
	h := &twoHistories{world: w, t: t, first: w.newestMap().Features}
	joiners := w.newestMap().Nodes[3:]
	w.drainAll(w.machines[3:])
	w.Run(5 * time.Second)
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = next.Nodes[:3], 3 })
	w.Run(2 * time.Second)
	resume(w, w.machines[:3], func() {
		w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = append(next.Nodes, joiners...), 5 })
		w.Run(2 * time.Second)
		w.drainAll(w.machines[:2])
		h.store("early")
	})
	return h
}

// meetLostJoiners starts them, and requires that the three keep their map, flag every value and go on storing.
func (h *twoHistories) meetLostJoiners() {
	h.t.Helper()
	for _, m := range h.machines[3:] {
		m.debts = nil
		m.start()
	}
	h.Run(time.Minute)
	for _, m := range h.machines[:3] {
		if status := m.node.Status(); !status.Ready || len(m.node.Map().Nodes) != 3 {
			h.t.Fatalf("n%d has the nodes %+v, and the status %+v", m.id, m.node.Map().Nodes, status)
		}
	}
	h.mustCallNothingOK(h.t)
	h.storeUnder(h.machines[0].node.Map(), "late")
}

// salvageLostJoiners has them join anew.
func (h *twoHistories) salvageLostJoiners() {
	for _, m := range h.machines[3:] {
		m.salvage()
	}
	h.operator.changeMap(func(next *cluster.Map) { next.Nodes = h.layout.Nodes })
	h.Run(time.Second)
	h.mustEndFlagged()
}

func (h *twoHistories) mustHaveTheEvent() {
	h.t.Helper()
	if seat := h.newestMap().Shards[0].Seats[0]; len(h.labelsOn(h.machines[seat-1])) != 1 {
		h.t.Error("the event is lost")
	}
}

// Either map may have the higher version. The lost history may have had a resume too, and so knows as many incarnations.
func TestLostJoinersFlagAServingClusterAndAreSalvaged(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ changes, lostResumes int }{{1, 0}, {30, 0}, {1, 1}, {30, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := withTwoLostJoins(t, func(w *world, older []*machine, between func()) {
				w.resumeUnobserved(older, func() {
					for range c.lostResumes {
						w.reboot(older)
					}
					between()
				})
			})
			h.makeMaps(c.changes)
			h.meetLostJoiners()
			if h.salvageLostJoiners(); len(h.labelsOn(h.machines[h.newestMap().Shards[0].Seats[0]-1])) != 2 {
				t.Error("an event is lost")
			}
		})
	}
}

// The third node has a seat in both histories. The two joiners have kept running, with most seats of the control shard.
func TestJoinersThatKeptRunningUndoNoChangeOfTheOtherSide(t *testing.T) {
	t.Parallel()
	h := withTwoLostJoins(t, func(w *world, older []*machine, between func()) {
		for _, m := range older {
			m.backups = []*simfs.FS{m.disk.Clone()}
		}
		between()
		w.Run(5 * time.Second)
		w.ledger.forfeitFrom(0)
		for _, m := range older {
			m.cutPower()
			m.rollBack()
			m.debts = nil
			for _, intact := range w.machines[3:] {
				w.network.cut[[2]cluster.NodeID{m.id, intact.id}], w.network.cut[[2]cluster.NodeID{intact.id, m.id}] = true, true
			}
		}
		w.startAndAwait(older)
	})
	for _, m := range h.machines[:3] {
		next := m.node.Map().Next()
		next.Removed = []string{"retired"}
		must.Succeed(t, m.node.ProposeMap(next))
	}
	h.Run(time.Second)
	clear(h.network.cut)
	h.Run(20 * time.Second)
	for i, m := range h.machines {
		if own := m.node.Map(); own.ForkLastMet() == 0 || (own.Removed != nil) != (i < 3) {
			t.Fatalf("n%d has the map %s", m.id, own.Encode())
		}
	}
	h.mustCallNothingOK(t)
	h.salvageLostJoiners()
	if h.mustHaveTheEvent(); h.newestMap().Removed == nil {
		t.Error("the removal is undone")
	}
}
