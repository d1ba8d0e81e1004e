package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestOutbiddingALostMapKeepsItsNodesApartFromRemovedOnes(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.lose(func() { h.makeMaps(5) })
	h.makeMaps(1)
	h.meet()
	h.mustEndFlagged()
	if m := h.newestMap(); m.Resumed == 0 || !m.NeverGave(4) || m.NeverGave(3) {
		t.Errorf("the map is %s", m.Encode())
	}
}

// receiveFromStranger stands in for the link of a node that the machine's map lacks.
func (m *machine) receiveFromStranger(theirs *cluster.Map) {
	const mapItem = 3
	item := append([]byte{mapItem}, theirs.Encode()...)
	frame := binary.LittleEndian.AppendUint32(binary.AppendUvarint(nil, theirs.Version), uint32(len(item)))
	m.node.ReceiveMaps(append(frame, item...))
}

func TestALostMapShowsAJoinWhoseIDHasBeenGivenAgain(t *testing.T) {
	t.Parallel()
	w := withASeatlessObserver(t)
	nameFourth := func(name string) {
		w.operator.changeMap(func(next *cluster.Map) { next.Node(4).Name = name })
		w.Run(time.Second)
	}
	w.Run(5 * time.Second)
	w.machines[3].cutPower()
	var lost *cluster.Map
	w.resumeUnobserved(w.machines[:3], func() {
		nameFourth("lost")
		w.makeMaps(5)
		lost = w.newestMap()
	})
	nameFourth("later")
	for _, m := range w.machines[:3] {
		m.receiveFromStranger(lost)
	}
	if w.Run(10 * time.Second); len(w.newestMap().Losses) != 1 {
		t.Errorf("the losses are %+v", w.newestMap().Losses)
	}
	w.operator.acceptLoss()
}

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

func (h *twoHistories) startLostJoiners() {
	for _, m := range h.machines[3:] {
		m.debts = nil
		m.start()
	}
	h.mustAwait("their return", func() bool { return len(h.machines[0].node.Map().Nodes) == 5 })
}

func (h *twoHistories) mustHaveTheEvent() {
	h.t.Helper()
	if seat := h.newestMap().Shards[0].Seats[0]; len(h.labelsOn(h.machines[seat-1])) != 1 {
		h.t.Error("the event is lost")
	}
}

func TestNodesThatJoinedUnderALostMapHandTheirEventsBack(t *testing.T) {
	t.Parallel()
	h := withTwoLostJoins(t, (*world).resumeUnobserved)
	h.makeMaps(1)
	h.startLostJoiners()
	if h.Run(10 * time.Second); len(h.newestMap().Nodes) != 5 {
		t.Fatalf("the nodes are %+v", h.newestMap().Nodes)
	}
	h.mustEndFlagged()
	h.mustHaveTheEvent()
}

func TestLostJoinersWhoseNamesWereRemovedHandBackAndLeave(t *testing.T) {
	t.Parallel()
	h := withTwoLostJoins(t, (*world).resumeUnobserved)
	h.operator.changeMap(func(next *cluster.Map) { next.Removed = []string{h.layout.Nodes[3].Name, h.layout.Nodes[4].Name} })
	h.Run(time.Second)
	h.startLostJoiners()
	h.mustAwait("their removal", func() bool { return len(h.newestMap().Nodes) == 3 })
	h.mustHaveTheEvent()
	h.operator.changeMap(func(next *cluster.Map) { next.Nodes = h.layout.Nodes }) // the last checks want every machine
	h.Run(5 * time.Second)
	h.mustEndFlagged()
}

func TestLostJoinersHandTheirEventsBackThoughTheirMapIsBehind(t *testing.T) {
	t.Parallel()
	h := withTwoLostJoins(t, (*world).resumeUnobserved)
	lost := must.Get(node.StoredMap(h.machines[3].disk, dataDir))
	h.makeMaps(int(lost.Version-h.newestMap().Version) + 1)
	for range 2 {
		h.machines[0].receiveFromStranger(lost)
		h.Run(3 * time.Second)
	}
	h.startLostJoiners()
	h.Run(10 * time.Second)
	h.mustEndFlagged()
	h.mustHaveTheEvent()
}

// The third node has a seat in both histories, and the running one knows of no later holder.
func TestASeatThatResumedWithoutItsRunningMajorityJoinsIt(t *testing.T) {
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
	clear(h.network.cut)
	h.Run(20 * time.Second)
	if h.awaitHandBacks(); len(h.labelsOn(h.machines[2])) != 1 {
		t.Error("it lacks the event")
	}
}

// The lost history has been through as many resumes as the running one, so the joiners' word against its disks counts.
func TestKnownBugLostJoinersStopAServingCluster(t *testing.T) {
	t.Parallel()
	h := withTwoLostJoins(t, func(w *world, older []*machine, between func()) {
		w.resumeUnobserved(older, func() {
			w.reboot(older)
			between()
		})
	})
	lost := must.Get(node.StoredMap(h.machines[3].disk, dataDir))
	h.makeMaps(int(lost.Version-h.newestMap().Version) + 1)
	for range 2 {
		h.machines[0].receiveFromStranger(lost)
		h.Run(3 * time.Second)
	}
	h.mustAwait("service", func() bool { return h.machines[0].node.Ready() })
	h.startLostJoiners()
	h.Run(time.Minute)
	var stopped error
	for _, s := range h.machines[0].node.Status().Shards {
		if strings.Contains(s.WaitingFor, "accept-risk") {
			stopped = errors.Join(stopped, fmt.Errorf("shard %v waits for %s", s.Shard, s.WaitingFor))
		}
	}
	defer h.operator.keepAccepting()()
	h.mustEndFlagged()
	h.mustHaveTheEvent()
	knownbug.Shows(t, "lost joiners stop a serving cluster", stopped)
}
