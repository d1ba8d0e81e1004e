package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/membership"
)

// salvageAllForkedFrom does what an operator would who keeps one machine's side, if there is a fork.
func (w *world) salvageAllForkedFrom(kept *machine) {
	if !w.ledger.hasMetFork() {
		return
	}
	forked := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.up() || !m.node.Map().Forks(kept.node.Map()) })
	w.operator.endFork(forked, nil)
}

func TestAPowerCutBeginsAnEpochAndFlagsNothing(t *testing.T) {
	t.Parallel()
	for active, epochs := range map[version.Cluster]int{version.Second: 0, version.Third: 2} {
		w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Risks: true, Active: active})
		w.reboot(w.machines)
		w.reboot(w.machines)
		if m := w.newestMap(); len(m.Epochs) != epochs || m.Risks() != (cluster.Risks{}) {
			t.Errorf("the map is %s", m.Encode())
		}
	}
}

// Either map may have the later version. The cluster's may also have left its stamps behind.
func TestRuleANewerDiskWithALostMapIsRefusedAndFlagsEveryValue(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		active      version.Cluster
		lost, later int
	}{{version.Third, 5, 0}, {version.Third, 2, 1}, {version.Third, 1, 40}, {version.Third, 40, 1}, {version.Second, 5, 1}, {version.Second, 1, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := newTwoHistories(t, c.active)
			h.lose(func() {
				h.store("early")
				h.makeMaps(c.lost)
			})
			for range c.later {
				h.operator.changeMap(func(next *cluster.Map) { next.Removed = []string{"retired"} }) // or the maps would equal the lost ones
				h.Run(time.Second)
			}
			h.meet()
			for i, m := range h.machines {
				if s := m.node.Status(); s.Ready != (i > 0) || !strings.Contains(s.Problem, "velocity salvage") {
					t.Errorf("n%d is ready: %t, and says %q", m.id, s.Ready, s.Problem)
				}
			}
			h.mustCallNothingOK(t)
			h.store("late")
			h.mustEndFlagged()
			h.mustHave(2)
			if problem := h.machines[1].node.Status().Problem; problem != "" {
				t.Errorf("after the salvage, a node says %q", problem)
			}
		})
	}
}

func TestRuleAForkIsFlaggedForAsLongAsTheOtherSideCalls(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Third)
	h.lose(func() { h.makeMaps(1) })
	h.meet()
	h.saboteur.leap(3 * time.Hour) // longer than any window
	h.Run(5 * time.Second)
	h.mustCallNothingOK(t)
	if h.Run(2 * time.Minute); len(h.newestMap().Losses) != 1 || h.Wall()-h.newestMap().ForkLastMet() > time.Minute.Milliseconds() {
		t.Errorf("at %d the gaps are %+v", h.Wall(), h.newestMap().Coverage.Gaps)
	}
	h.operator.changeMap(func(next *cluster.Map) { // too soon
		next.Coverage = next.Coverage.Clone()
		next.Coverage.CloseGaps(h.Wall())
	})
	h.Run(5 * time.Second)
	h.mustCallNothingOK(t)
	h.mustEndFlagged()
}

// Three nodes have a shard and no control seat, so they can record nothing. Only the first ever meets the other side.
func TestRuleASideWithoutItsControlShardAnswersNothing(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Risks: true})
	seats, apart := w.controlSeats(), w.apart()
	copies := w.snapshots()
	w.reboot(w.machines) // so that the accepted risk can't abandon their map
	for _, m := range apart {
		cutLinks(m, "is cut from the control seats", true, true, seats)
	}
	w.swapDisks(seats, copies)
	stop := w.operator.keepAccepting()
	w.mustAwait("the resume", func() bool { return seats[0].node.Map().Resumed != 0 })
	stop()
	answers := func() bool {
		c := placeCaller(w)
		c.beside, c.layout = apart[1].id, apart[1].node.Map()
		c.coordinate()
		w.Run(100 * time.Millisecond)
		return slices.ContainsFunc(w.ledger.groups, func(g *group) bool {
			return slices.ContainsFunc(w.spends(c, g), func(v answer.Value) bool { return v.Status != answer.Unavailable })
		})
	}
	if !answers() {
		t.Fatal("the side gives no value even before the meeting")
	}

	delete(w.network.cut, [2]cluster.NodeID{seats[2].id, apart[0].id})
	w.mustAwait("the meeting", w.ledger.hasMetFork)
	w.Run(time.Second)
	cutLinks(apart[0], "is cut again", true, true, seats)
	if answers() {
		t.Error("the side answers after the meeting")
	}
	for _, m := range apart {
		m.kill()
	}
	for _, m := range apart {
		m.start()
	}
	if w.Run(20 * time.Second); answers() {
		t.Error("the side answers after a restart")
	}

	clear(w.network.cut)
	w.Run(5 * time.Second)
	w.operator.endFork(apart, nil)
	w.operator.acceptLoss()
}

// receiveMap stands in for a peer whose link was admitted before its map forked.
func (m *machine) receiveMap(theirs *cluster.Map) {
	const mapItem = 3
	item := append([]byte{mapItem}, theirs.Encode()...)
	frame := binary.LittleEndian.AppendUint32(binary.AppendUvarint(nil, theirs.Version), uint32(len(item)))
	m.node.ReceiveMaps(append(frame, item...))
}

// loseAChangeOfFeatures returns once the cluster has been started on copies that lack one.
func loseAChangeOfFeatures(t *testing.T) (h *twoHistories, lost *cluster.Map) {
	t.Helper()
	h = newTwoHistories(t, version.Third)
	copies := h.snapshots()
	h.declareLabels("lost")
	lost = h.newestMap()
	h.swapDisks(h.machines, copies)
	h.replaceCallers()
	return h, lost
}

// isWorthKeeping reports a node that is ready. None is if the fork has taken a seat from the control shard before its resume ended.
// An operator then keeps the larger side.
func (h *twoHistories) isWorthKeeping(m *machine) bool {
	if slices.ContainsFunc(h.machines, func(other *machine) bool { return other.node.Ready() }) {
		return m.node.Ready()
	}
	hasPeer := slices.ContainsFunc(h.machines, func(other *machine) bool { return other != m && !other.node.Map().Forks(m.node.Map()) })
	return hasPeer && m.node.Replica(cluster.Control).Status().Phase == membership.Waiting
}

// The map comes before the leader proposes the epoch, while that is on its way into the log, or once some or all nodes have it.
func TestRuleALostMapThatArrivesBetweenAResumeAndItsEpochIsFlagged(t *testing.T) {
	t.Parallel()
	rehearsal, _ := loseAChangeOfFeatures(t)
	rehearsal.RunUntil(func() bool { return rehearsal.newestMap().Epochs != nil }, time.Minute)
	epochAt := rehearsal.Now()
	for _, early := range []int{200, 20, 8, 4, 2, 1, 0, -1, -20} {
		for _, receivers := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
			t.Run(fmt.Sprint(early, receivers), func(t *testing.T) {
				t.Parallel()
				h, lost := loseAChangeOfFeatures(t)
				h.Run(epochAt - time.Duration(early)*time.Millisecond - h.Now())
				for _, i := range receivers {
					h.machines[i].receiveMap(lost)
				}
				h.Run(10 * time.Second)
				h.mustCallNothingOK(t)
				h.salvageAllForkedFrom(h.machines[slices.IndexFunc(h.machines, h.isWorthKeeping)])
				h.declareLabels("later")
				h.store("late", "later")
				if h.mustEndFlagged(); h.labels()["late"] != "later=later " {
					t.Errorf("the events are %q", h.labels())
				}
			})
		}
	}
}

// A change that came first would take a lost map's version, and the epoch would then vouch for that map.
func TestRuleNoChangeComesBetweenAResumeAndItsEpoch(t *testing.T) {
	t.Parallel()
	h, _ := loseAChangeOfFeatures(t)
	resumedFrom := h.newestMap().Version
	for i, m := range h.machines { // the epoch waits for the time
		m.host.SetClockOffset(time.Duration(i) * time.Minute)
	}
	for range 10 {
		h.makeMaps(1)
	}
	for _, m := range h.machines {
		m.host.SetClockOffset(0)
	}
	if h.Run(5 * time.Second); h.newestMap().Epochs.Latest().From != resumedFrom {
		t.Errorf("it resumed from map %d, and has the epochs %+v", resumedFrom, h.newestMap().Epochs)
	}
}

// While the control shard has yet to resume, a lost map reaches the leader of another shard, and no other node.
func TestRuleDefinitionsThatAShardLoggedFromALostMapAreReplaced(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Risks: true})
	h, copies := &twoHistories{world: w, t: t, first: w.newestMap().Features}, w.snapshots()
	h.declareLabels("lost")
	h.declareLabels("lost", "again")
	lost, late := w.newestMap(), w.controlSeats()[2]
	w.swapDisks(w.machines, copies)
	w.replaceCallers()
	late.kill()
	w.startAndAwait(w.apart())
	leader := w.machines[w.apart()[0].node.Replica(1).Leader()-1]
	release := w.network.hinderKind(hindrance{from: leader, kind: otherItem})
	leader.receiveMap(lost)
	w.Run(time.Second)
	late.start()
	w.mustAwait("the meeting", w.ledger.hasMetFork)
	release()
	w.Run(5 * time.Second)
	w.salvageAllForkedFrom(late)
	h.declareLabels("later")
	h.storeMany("late", 5)
	h.mustEndFlagged()
}
