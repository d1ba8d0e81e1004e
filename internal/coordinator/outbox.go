package coordinator

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/transport/wire"
)

// An outbox gathers rows into frames, and frames into messages for nodes.
type outbox struct {
	*view
	config    *Config
	left      func(*frame, time.Duration) // is called after each frame is sent
	hasUnsent atomic.Bool                 // is read without the coordinator's lock
	frames    frames
	gathering gathering
}

// filling returns the frame that takes a part's next row.
func (o *outbox) filling(call *Call, p *part, kind wire.Kind, now time.Duration) *frame {
	filling := &o.shard(p.Shard).fillingOf(call.Caller)[kind]
	f := *filling
	if f == nil || len(f.Rows) >= frameBytes || f.Definitions != call.version || f.AsOf/feature.Second != call.AsOf/feature.Second {
		f = o.frames.begin(wire.Frame{Kind: kind, Shard: p.Shard, Flags: wire.Alone | wire.Warns, Definitions: call.version, AsOf: call.AsOf}, call, now)
		if *filling = f; !o.hasUnsent.Swap(true) {
			o.config.Wake()
		}
	}
	return f
}

// flush sends every frame, and the confirmations that can't wait past a time.
func (o *outbox) flush(now, confirmationsDueBy time.Duration) {
	o.hasUnsent.Store(false)
	for _, f := range o.frames.unsent {
		o.shard(f.Shard).fillingOf(f.caller)[f.Kind] = nil
		o.sendFrame(f, now)
	}
	o.frames.unsent = o.frames.unsent[:0]
	kept := o.nodes.unsent[:0]
	for _, n := range o.nodes.unsent {
		if len(n.unsent) > 0 && n.sendBy > confirmationsDueBy {
			kept = append(kept, n)
		} else if len(n.unsent) > 0 {
			o.send(n)
		}
	}
	o.nodes.unsent = kept
}

func (o *outbox) sendFrame(f *frame, now time.Duration) {
	placement := o.placement(f.Shard)
	f.sent, f.seats, o.frames.sent[f.ID.Number] = true, len(placement.Seats), f
	if f.waiting == 0 { // its calls have all ended, with outcomes that allow for its being sent or not
		o.frames.end(f)
		return
	}
	if first := f.rows[0].call; timeline.Enabled && first != nil {
		timeline.NoteSpan(timeline.Sent, f.ID.Coordinator+f.ID.Number, now-first.began, len(f.rows))
	}
	if !o.passOn(f, placement, now) {
		o.sendDirectly(f, placement, now)
	}
	o.left(f, now)
}

func (o *outbox) sendDirectly(f *frame, placement *cluster.Shard, now time.Duration) {
	if o.layout.Active >= version.Fourth {
		f.Unreached = o.nodes.unreached(placement, now)
	}
	for _, id := range placement.Nodes() {
		if n := o.nodes.get(id); !n.down && !o.nodes.spares(n, placement, now) {
			f.targets = append(f.targets, target{node: id})
			o.ask(n, nil, f, now)
		}
	}
}

// ask gives a node a frame that it must answer.
func (o *outbox) ask(n *node, passage *wire.Passage, f *frame, now time.Duration) {
	if n.askedAt = now; n.waitingSince == 0 {
		n.waitingSince = now
	}
	if o.nodes.add(n, passage, &f.Frame, now); len(n.unsent) >= messageBytes {
		o.send(n)
	}
}

func (o *outbox) send(n *node) {
	o.nodes.message = append(o.requestHead().Append(o.nodes.message[:0]), n.unsent...)
	n.unsent = n.unsent[:0]
	o.config.Send(n.id, o.nodes.message)
}

// requestHead returns the head of the next message to a node. It asks for tombstones if the map names some that the
// coordinator lacks.
func (o *outbox) requestHead() wire.RequestHead {
	head := wire.RequestHead{MapVersion: o.layout.Version, Checked: o.layout.Tombstones.Place()}
	if g := &o.gathering; !o.layout.HasTombstones() && o.config.Host.Now() >= g.askAgainAt {
		head.Asks, head.After, g.askAgainAt = true, g.Place(o.layout), o.config.Host.Now()+askForTombstonesEvery
	}
	return head
}
