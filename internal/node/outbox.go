package node

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// fullFrame is the size at which a frame takes no more items.
const fullFrame = 64 << 10

// An item appends one message to a frame. That happens off the loop, so what it reads must never change.
type item func(dst []byte) []byte

// A Parcel is what one round of the loop has for a peer. Any thread may encode it.
type Parcel struct {
	mapVersion uint64
	items      []item
}

// Encode passes the parcel's frames to send. It builds each in scratch, which it returns for the next parcel.
func (p Parcel) Encode(scratch []byte, send func(frame []byte)) []byte {
	for rest := p.items; len(rest) > 0; send(scratch) {
		scratch = binary.AppendUvarint(scratch[:0], p.mapVersion)
		for ; len(rest) > 0 && len(scratch) < fullFrame; rest = rest[1:] {
			start := len(scratch)
			scratch = rest[0](append(scratch, 0, 0, 0, 0))
			binary.LittleEndian.PutUint32(scratch[start:], uint32(len(scratch)-start-4))
		}
	}
	return scratch
}

// An outbox gathers a round's items into one parcel for each peer.
type outbox struct {
	flush   host.Task
	due     []addressed
	patient []addressed // until the next tick
}

type addressed struct {
	to    cluster.NodeID
	items []item
}

func newOutbox(loop host.Loop, layout func() *cluster.Map, send func(cluster.NodeID, Parcel)) *outbox {
	o := new(outbox)
	o.flush = loop.NewTask(host.OnLoop, func() {
		for _, each := range o.due {
			send(each.to, Parcel{layout().Version, each.items})
		}
		o.due = nil
	})
	return o
}

func (o *outbox) send(to cluster.NodeID, items ...item) {
	o.due = withItems(o.due, to, items)
	o.flush.Wake()
}

func (o *outbox) sendWithTick(to cluster.NodeID, items ...item) {
	o.patient = withItems(o.patient, to, items)
}

func (o *outbox) tick() {
	for _, each := range o.patient {
		o.send(each.to, each.items...)
	}
	o.patient = nil
}

func withItems(list []addressed, to cluster.NodeID, items []item) []addressed {
	i := slices.IndexFunc(list, func(each addressed) bool { return each.to == to })
	if i < 0 {
		return append(list, addressed{to, items})
	}
	list[i].items = append(list[i].items, items...)
	return list
}
