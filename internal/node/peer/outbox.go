package peer

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// fullFrame is the size at which a frame takes no more items.
const fullFrame = 64 << 10

// An Item appends one message to a frame. That happens off the loop, so what it reads must never change.
type Item func(dst []byte) []byte

// Bare returns an item of a kind that nothing follows.
func Bare(kind byte) Item { return func(dst []byte) []byte { return append(dst, kind) } }

func (i Item) appendSized(dst []byte) []byte {
	start := len(dst)
	dst = i(append(dst, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// A Parcel is what one round of the loop has for a peer. Any thread may encode it.
type Parcel struct {
	mapVersion uint64
	head       Item // unless nil, it starts each frame, since any of them may be lost
	items      []Item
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

// An Outbox gathers a round's items into one parcel for each peer.
type Outbox struct {
	flush   host.Task
	due     []addressed
	patient []addressed                                  // until the next tick
	heads   map[cluster.NodeID]func(cluster.NodeID) Item // of the parcels that are due
}

type addressed struct {
	to       cluster.NodeID
	items    []Item
	releases []func()
}

func newOutbox(loop host.Loop, layout func() *cluster.Map, send func(cluster.NodeID, Parcel)) *Outbox {
	o := &Outbox{heads: map[cluster.NodeID]func(cluster.NodeID) Item{}}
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

// Send has items go when the round ends.
func (o *Outbox) Send(to cluster.NodeID, items ...Item) {
	o.due = withItems(o.due, to, items)
	o.flush.Wake()
}

// ReleaseWith follows a Send, and has that parcel's Release call a function.
func (o *Outbox) ReleaseWith(to cluster.NodeID, release func()) {
	parcel := &o.due[slices.IndexFunc(o.due, func(each addressed) bool { return each.to == to })]
	parcel.releases = append(parcel.releases, release)
}

// StartWith gives this round's parcel a head, which is made once the round ends.
func (o *Outbox) StartWith(to cluster.NodeID, head func(cluster.NodeID) Item) { o.heads[to] = head }

// SendWithTick has items wait for the next tick, so that more share a frame.
func (o *Outbox) SendWithTick(to cluster.NodeID, items ...Item) {
	o.patient = withItems(o.patient, to, items)
}

// Tick sends the items that have waited for it.
func (o *Outbox) Tick() {
	for _, each := range o.patient {
		o.Send(each.to, each.items...)
	}
	o.patient = nil
}

func withItems(list []addressed, to cluster.NodeID, items []Item) []addressed {
	i := slices.IndexFunc(list, func(each addressed) bool { return each.to == to })
	if i < 0 {
		return append(list, addressed{to: to, items: items})
	}
	list[i].items = append(list[i].items, items...)
	return list
}
