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
