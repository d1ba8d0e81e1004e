package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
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
	const mapItem = 3
	item := append([]byte{mapItem}, lost.Encode()...)
	frame := binary.LittleEndian.AppendUint32(binary.AppendUvarint(nil, lost.Version), uint32(len(item)))
	for _, m := range w.machines[:3] {
		m.node.ReceiveMaps(append(frame, item...))
	}
	if w.Run(10 * time.Second); len(w.newestMap().Losses) != 1 {
		t.Errorf("the losses are %+v", w.newestMap().Losses)
	}
	w.operator.acceptLoss()
}

// Two of them have had most of each shard's seats, and so have the only copies of its events.
func TestNodesThatJoinedUnderALostMapHandTheirEventsBack(t *testing.T) {
	t.Parallel()
	w := oneShard(t, 5)
	h := &twoHistories{world: w, t: t, first: w.newestMap().Features}
	joiners := w.newestMap().Nodes[3:]
	w.drainAll(w.machines[3:])
	w.Run(5 * time.Second)
	w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = next.Nodes[:3], 3 })
	w.Run(2 * time.Second)
	w.resumeUnobserved(w.machines[:3], func() {
		w.operator.changeMap(func(next *cluster.Map) { next.Nodes, next.LastNode = append(next.Nodes, joiners...), 5 })
		w.Run(2 * time.Second)
		w.drainAll(w.machines[:2])
		h.store("early")
	})
	w.makeMaps(1)
	for _, m := range w.machines[3:] {
		m.debts = nil
		m.start()
	}
	if w.Run(10 * time.Second); len(w.newestMap().Nodes) != 5 {
		t.Fatalf("the nodes are %+v", w.newestMap().Nodes)
	}
	h.mustEndFlagged()
	if seat := w.newestMap().Shards[0].Seats[0]; len(h.labelsOn(w.machines[seat-1])) != 1 {
		t.Error("the event is lost")
	}
}
