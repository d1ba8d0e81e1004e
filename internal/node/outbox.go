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

func (i item) appendSized(dst []byte) []byte {
	start := len(dst)
	dst = i(append(dst, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// A Parcel is what one round of the loop has for a peer. Any thread may encode it.
type Parcel struct {
	mapVersion uint64
	head       item // unless nil, it starts each frame, since any of them may be lost
	items      []item
	releases   []func()
}

// Release lets the messages' memory be reused. It may follow the last Encode, once.
func (p Parcel) Release() {
	for _, release := range p.releases {
		release()
	}
}

// Encode passes the parcel's frames to send. It builds each in scratch, which it returns for the next parcel.
func (p Parcel) Encode(scratch []byte, send func(frame []byte)) []byte {
	for rest := p.items; len(rest) > 0; send(scratch) {
		scratch = binary.AppendUvarint(scratch[:0], p.mapVersion)
		if p.head != nil {
			scratch = p.head.appendSized(scratch)
		}
		for full := len(scratch) + fullFrame; len(rest) > 0 && len(scratch) < full; rest = rest[1:] {
			scratch = rest[0].appendSized(scratch)
		}
	}
	return scratch
}

// An outbox gathers a round's items into one parcel for each peer.
type outbox struct {
	flush   host.Task
	due     []addressed
	patient []addressed                                  // until the next tick
	heads   map[cluster.NodeID]func(cluster.NodeID) item // of the parcels that are due
}

type addressed struct {
	to       cluster.NodeID
	items    []item
	releases []func()
}

func newOutbox(loop host.Loop, layout func() *cluster.Map, send func(cluster.NodeID, Parcel)) *outbox {
	o := &outbox{heads: map[cluster.NodeID]func(cluster.NodeID) item{}}
	o.flush = loop.NewTask(host.OnLoop, func() {
		for _, each := range o.due {
			parcel := Parcel{mapVersion: layout().Version, items: each.items, releases: each.releases}
			if head := o.heads[each.to]; head != nil {
				parcel.head = head(each.to)
			}
			send(each.to, parcel)
		}
		clear(o.heads)
		o.due = nil
	})
	return o
}

func (o *outbox) send(to cluster.NodeID, items ...item) {
	o.due = withItems(o.due, to, items)
	o.flush.Wake()
}

// releaseWith follows a send, and has that parcel's Release call a function.
func (o *outbox) releaseWith(to cluster.NodeID, release func()) {
	parcel := &o.due[slices.IndexFunc(o.due, func(each addressed) bool { return each.to == to })]
	parcel.releases = append(parcel.releases, release)
}

// startWith gives this round's parcel a head, which is made once the round ends.
func (o *outbox) startWith(to cluster.NodeID, head func(cluster.NodeID) item) { o.heads[to] = head }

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
		return append(list, addressed{to: to, items: items})
	}
	list[i].items = append(list[i].items, items...)
	return list
}
