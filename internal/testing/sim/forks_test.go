package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// dropResumes kills a node, and leaves the first shard's state as release 0.4 would.
func (m *machine) dropResumes(t *testing.T) {
	t.Helper()
	m.replaceResumes(t, "null")
}

func (m *machine) replaceResumes(t *testing.T, list string) {
	t.Helper()
	m.kill()
	log := must.Get(m.w.openLog(m.disk, dataDir+"/shards/0/log"))
	state, members := log.State(), map[string]json.RawMessage{}
	must.Succeed(t, json.Unmarshal(state.Meta, &members))
	members["resumes"] = json.RawMessage(list)
	delete(members, "resumes_from")
	state.Meta = must.Get(json.Marshal(members))
	must.Succeed(t, errors.Join(log.Append(nil, state), log.Close()))
}

// upgradeStates first changes them, so that the lists begin later than any copy of a disk ends.
func (w *world) upgradeStates(t *testing.T, machines []*machine) {
	t.Helper()
	w.reboot(machines[:1])
	for _, m := range machines {
		m.dropResumes(t)
		w.startAndAwait(machines)
	}
}

func TestANewerDiskIsToldFromCopiesThatListedNoResumes(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.lose(func() {
		h.upgradeStates(t, h.machines)
		h.store("early")
		h.Run(5 * time.Second)
	})
	h.meet()
	if h.mustEndFlagged(); len(h.labels()) != 1 {
		t.Error("the event is lost")
	}
}

func TestALateObserverIsHeardThoughItsWordListsNoResumesThatFarBack(t *testing.T) {
	t.Parallel()
	w := withASeatlessObserver(t)
	w.resumeUnobserved(w.machines[:3], func() {
		w.saboteur.age(t)
		w.saboteur.age(t)
		w.upgradeStates(t, w.machines[:3])
	})
	w.reboot(w.machines[:3])
	w.machines[3].start()
	if w.Run(10 * time.Second); len(w.newestMap().Losses) == 0 {
		t.Error("no loss is on record")
	}
	w.operator.acceptLoss()
}

func TestANodeThatDroppedItsListOfResumesShowsNoLoss(t *testing.T) {
	t.Parallel()
	w := withASeatlessObserver(t)
	w.reboot(w.machines)
	w.upgradeStates(t, w.machines[:1])
	w.saboteur.age(t)
	w.saboteur.age(t)
	w.machines[1].dropResumes(t)
	w.startAndAwait(w.machines)
	w.Run(5 * time.Second)
	w.emptyInTurn(w.machines[1:2])
	w.reboot(w.machines)
	if w.Run(5 * time.Second); len(w.newestMap().Losses) > 0 {
		t.Errorf("the losses are %+v", w.newestMap().Losses)
	}
}

func (w *world) reshardTo(count int) {
	w.operator.fixShards(count)
	w.mustAwait("the resharding", func() bool { return len(w.newestMap().Shards) == count && w.resharded() })
}

// storeMany reaches every shard with some id.
func (h *twoHistories) storeMany(prefix string, count int) {
	for i := range count {
		h.card = fmt.Sprint(prefix, i)
		h.store(h.card)
		h.Run(200 * time.Millisecond)
	}
	h.Run(2 * time.Second)
}

func (h *twoHistories) mustHave(count int) {
	h.t.Helper()
	for _, m := range h.machines {
		if got := len(h.labelsOn(m)); got != count {
			h.t.Errorf("node %d has %d of %d events", m.id, got, count)
		}
	}
}

func TestAShardThatBothHistoriesAddedIsNotSpliced(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.lose(func() {
		h.reshardTo(2)
		h.storeMany("early", 10)
	})
	h.reshardTo(2)
	h.storeMany("late", 60)
	h.meet()
	h.mustEndFlagged()
	h.mustHave(70)
}

func TestALostMapThatRetiredALiveShardCostsNoEvents(t *testing.T) {
	t.Parallel()
	for changes := range 2 {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			t.Parallel()
			h := newTwoHistories(t, version.Second)
			h.reshardTo(2)
			h.Run(2 * time.Second)
			h.lose(func() {
				h.reshardTo(1)
				h.storeMany("early", 10)
			})
			h.makeMaps(changes)
			h.storeMany("late", 10)
			h.meet()
			h.mustEndFlagged()
			h.mustHave(20)
		})
	}
}

func TestOperatorsReadNoShardWhoseLossIsUnrecorded(t *testing.T) {
	t.Parallel()
	w := fork(t, 6)
	w.resumeUnobserved(w.apart(), func() {})
	for _, m := range w.controlSeats()[:2] {
		m.start()
	}
	w.Run(5 * time.Second)
	if err := withView(w.apart()[0].node.Replica(1), func(inspect.View) error { return nil }); !errors.Is(err, inspect.ErrNotServing) {
		t.Errorf("the read ended with %v", err)
	}
	w.bringAllBack()
	w.operator.acceptLoss()
}

// withSeatsOnNewNodes has three nodes lose some maps, and then give all seats to three that join. The first has a newer disk.
func withSeatsOnNewNodes(t *testing.T, changes int) *twoHistories {
	t.Helper()
	w := oneShard(t, 6)
	h, former := &twoHistories{world: w, t: t, first: w.newestMap().Features}, w.machines[:3]
	joiners := w.newestMap().Nodes[3:]
	w.drainAll(w.machines[3:])
	w.Run(5 * time.Second)
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = next.Nodes[:3], 3 })
	w.Run(2 * time.Second)
	for _, m := range w.machines[3:] {
		m.cutPower()
	}
	w.resumeUnobserved(former, func() {
		w.makeMaps(changes)
		h.newer, h.thirdNewer = former[0].disk.Clone(), former[2].disk.Clone()
	})
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = append(next.Nodes, joiners...), 6 })
	w.Run(time.Second)
	w.startAndAwait(w.machines)
	w.drainAll(former)
	w.Run(2 * time.Second)
	return h
}

// takesTheLostMap stops so many of the first machines, and starts some of those again.
func (h *twoHistories) takesTheLostMap(stopped, started int, within time.Duration) bool {
	for _, m := range h.machines[:stopped] {
		m.cutPower()
	}
	h.machines[0].disk, h.machines[0].debts = h.newer, nil
	for _, m := range h.machines[:started] {
		m.start()
	}
	second := h.machines[1]
	return h.RunUntil(func() bool { return second.up() && len(second.node.Map().Nodes) != 6 }, within)
}

func TestALostMapDoesNotSplitOffTheNodesThatJoinedSince(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ changes, rebooted int }{{30, 1}, {70, 1}, {30, 6}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := withSeatsOnNewNodes(t, c.changes)
			if h.takesTheLostMap(c.rebooted, c.rebooted, 10*time.Second) {
				t.Fatal("the lost map has been taken")
			}
			h.mustEndFlagged()
		})
	}
}

// The newer disk's node asks for accept-risk meanwhile.
func TestALostMapIsPassedOverWhileTheSeatsThatItNeverKnewStayDown(t *testing.T) {
	t.Parallel()
	h := withSeatsOnNewNodes(t, 30)
	h.store("late")
	if h.takesTheLostMap(6, 3, time.Minute) {
		t.Fatal("the lost map has been taken")
	}
	stop := h.operator.keepAccepting()
	h.Run(10 * time.Second)
	stop()
	h.mustEndFlagged()
	h.mustHaveTheEvent()
}

// The first and third nodes go back to a lost history. The second knows that the seats have moved to nodes that stay down.
// If it took part in a resume, the shard would answer without their events.
func TestANodeThatKnowsOfLaterSeatsTakesNoPartInAResumeWithoutThem(t *testing.T) {
	t.Parallel()
	for _, accepted := range []bool{false, true} {
		t.Run(fmt.Sprint(accepted), func(t *testing.T) {
			t.Parallel()
			h := withSeatsOnNewNodes(t, 30)
			h.store("late")
			third := h.machines[2]
			third.cutPower()
			third.disk = h.thirdNewer
			if h.takesTheLostMap(6, 3, time.Minute) || h.RunUntil(third.serves, time.Minute) {
				t.Fatal("the lost history goes on")
			}
			if accepted {
				third.debts, h.machines[1].debts = nil, nil
				stop := h.operator.keepAccepting()
				h.mustAwait("the resume", third.serves)
				stop()
				h.mustCallNothingOK(t)
			}
			h.startAndAwait(h.machines[3:])
			h.Run(10 * time.Second)
			h.salvageAllForkedFrom(h.machines[3])
			h.mustEndFlagged()
			h.mustHaveTheEvent()
		})
	}
}

func TestALostMapThatComesAfterAPowerCutCostsNoEvents(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			t.Parallel()
			h := newTwoHistories(t, version.Second)
			h.reshardTo(2)
			h.Run(2 * time.Second)
			h.lose(func() {
				h.reshardTo(1)
				h.storeMany("early", 10)
			})
			h.makeMaps(1)
			h.storeMany("late", 10)
			for _, m := range h.machines {
				m.cutPower()
			}
			h.machines[1].start()
			if away == 0 {
				h.machines[2].start()
			}
			h.meet()
			h.Run(away)
			h.machines[2].start()
			h.Run(10 * time.Second)
			defer h.operator.keepAccepting()()
			h.mustEndFlagged()
			h.mustHave(20)
		})
	}
}

func TestALostMapIsPassedOverWhileTheControlShardBrieflyHasNoLeader(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.reshardTo(2)
	h.Run(2 * time.Second)
	h.lose(func() { h.reshardTo(1) })
	h.makeMaps(1)
	h.machines[0].cutPower()
	wake := pause(h.machines[2])
	h.Run(3 * time.Second)
	h.meet()
	if wake(); len(h.machines[1].node.Map().Shards) != 2 {
		t.Fatal("the lost map has been taken")
	}
	h.mustEndFlagged()
}
