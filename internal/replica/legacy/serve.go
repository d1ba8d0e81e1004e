package legacy

import (
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/wire"
)

// How far a request's as_of may be from a replica's clock. The past allows for requests that waited.
const (
	MaxAhead  = time.Second
	MaxBehind = 5 * time.Second
)

// An Ask is one call's part on this shard.
type Ask struct {
	Call *wire.Call
	Part wire.Part

	flags    wire.AnswerFlags
	refusal  wire.Refusal
	share    share
	touches  []touch
	detached bool
	// Scrubbed is set by Permits and Serve if the event has erased identifiers. It is what may reach a disk.
	Scrubbed []byte
}

// Stored reports, after Serve, that the event must reach the write-ahead log before the reply is sent.
func (a *Ask) Stored() bool { return a.flags&wire.Stored != 0 }

// A Frame is what the batches of one request frame have in common.
type Frame struct {
	Definitions uint32
	Now         time.Duration
	Wall        int64
	Receipts    *Receipts
	// Refusal is why the node stores nothing at the moment, if it doesn't.
	Refusal wire.Refusal
	// Busy says that the node is short of CPU.
	Busy bool
	// LoggedAhead says that the events are in the write-ahead log already, so a restart may yet store one that is refused.
	LoggedAhead bool
	// Later takes the sections that had to wait. It must hold them until the frame's events are synced.
	Later func(section []byte)
}

// spares reports whether an ask goes without snapshots, if its event is stored.
func (f *Frame) spares(ask *Ask) bool { return f.Busy && ask.Part.Flags&wire.Spare != 0 }

// A Batch is all that one frame asks of a shard.
type Batch struct {
	*Frame
	Asks []Ask
	// Applied is set by Permits and Serve: no entry up to this one holds the events that it stored, unless by another call.
	Applied uint64

	prepared *feature.Set
	store    *counts.Store // only for prefetching
	touches  []touch
}

// Serve stores the batch's events as pending, and appends a section with the answers that are ready.
func (r *Path) Serve(dst []byte, b *Batch) []byte {
	if refusal := r.cannotAnswer(b); refusal != wire.NotRefused {
		r.updatePermit(b, refusal, false)
		return Refuse(dst, b, refusal)
	}
	b.Applied = r.Applied
	if b.prepared != r.Defs {
		b.Prepare(r.Defs)
	}
	r.followErasuresIn(b)
	r.prefetchRows(b)
	r.warm(b.touches, false)
	writeRefusal := r.cannotStore(b)
	r.updatePermit(b, writeRefusal, r.member.InMajority(b.Now+permitLasts))
	var unsettled []Ask
	for i := range b.Asks {
		ask := &b.Asks[i]
		r.admit(ask, b, writeRefusal)
		if ask.flags&wire.Settled != 0 {
			unsettled = append(unsettled, ask.detach())
		}
	}
	dst = r.answer(dst, b.Asks, false, b.Now, b.Later)
	if unsettled != nil {
		reply := b.Later
		r.whenApplied(barrier{urgent: true, expires: b.Now + MaxBehind, then: func() { r.answerLater(unsettled, reply) }})
	}
	r.scheduleOrder(b.Now)
	return dst
}

// Refuse appends a section that declines every ask of a batch.
func Refuse(dst []byte, b *Batch, refusal wire.Refusal) []byte {
	dst, section := wire.BeginSection(dst, &wire.Standing{Shard: b.Asks[0].Part.Shard})
	for i := range b.Asks {
		ask := &b.Asks[i]
		ask.refuse(b.Frame, refusal)
		dst, _ = wire.BeginAnswer(dst, ask.Call.Number, ask.flags, refusal)
	}
	section.End(dst)
	return dst
}

func (a *Ask) refuse(f *Frame, refusal wire.Refusal) {
	a.refusal = refusal
	if a.Part.Flags&wire.Store != 0 && !f.LoggedAhead {
		a.flags |= wire.Declined
	}
}

func (a *Ask) skewed(wall int64) bool {
	skew := a.Call.AsOf - wall
	return skew > MaxAhead.Milliseconds() || skew < -MaxBehind.Milliseconds()
}

// detach copies an ask out of its frame's decoder.
func (a *Ask) detach() Ask {
	detached, call := *a, *a.Call
	detached.Call, detached.touches, detached.detached, call.Parts = &call, nil, true, nil
	return detached
}

func (r *Path) cannotAnswer(b *Batch) wire.Refusal {
	switch {
	case !r.member.Serving() || r.member.Lagging() || r.comparer.Suspect():
		return wire.NotServing
	case !r.member.Defined() || b.Definitions > r.Defs.Version:
		return wire.UnknownDefinitions
	case b.Definitions < r.backfill.Fence || r.Defs.Skipped(b.Definitions) != nil:
		return wire.OutdatedDefinitions
	case !r.member.ClockTrusted(b.Now, b.Wall) && !r.member.InMajority(b.Now):
		return wire.NoMajority // to confirm the clock
	case !r.member.ClockTrusted(b.Now, b.Wall):
		return wire.ClockSkew
	case len(r.barriers)+len(r.parked) > maxWaiters:
		return wire.Overloaded
	}
	return wire.NotRefused
}

func (r *Path) cannotStore(b *Batch) wire.Refusal {
	switch {
	case !r.member.InMajority(b.Now):
		return wire.NoMajority
	case r.pending.span() >= r.config.PendingRows:
		return wire.Overloaded
	}
	return b.Refusal
}

// admit decides how an ask is answered, and stores its event.
func (r *Path) admit(ask *Ask, b *Batch, writeRefusal wire.Refusal) {
	if ask.skewed(b.Wall) {
		ask.refuse(b.Frame, wire.ClockSkew)
		return
	}
	ask.flags = wire.Snapshots
	// A minority can't settle, so it gives what it has, for a stale value.
	if ask.Part.Flags&wire.Settle != 0 && writeRefusal != wire.NoMajority {
		ask.flags |= wire.Settled
	}
	switch {
	case ask.Part.Flags&wire.Store != 0 && writeRefusal == wire.NotRefused:
		r.hold(ask, b)
		if b.spares(ask) {
			ask.flags = wire.Stored
		}
	case ask.Part.Flags&wire.Store != 0 || writeRefusal == wire.NoMajority:
		ask.refuse(b.Frame, writeRefusal)
	}
}

func (r *Path) hold(ask *Ask, b *Batch) {
	e := &ask.Call.Event
	encoded := e.Bytes()
	ask.Scrubbed = r.Erasures.Scrubbed(e)
	if ask.Scrubbed != nil {
		encoded = ask.Scrubbed
	}
	if r.pending.find(&ask.share) == nil {
		r.pending.add(&ask.share, encoded, b.Now).receipt = receipt{b.Receipts, ask.Call.Number}
		r.holdTouches(ask.touches)
	}
	ask.flags |= wire.Stored
}

// holdTouches adds facts to their keys' pending sets.
func (r *Path) holdTouches(touches []touch) {
	for i := range touches {
		if t := &touches[i]; t.counted() && r.store.Hold(t.key, &t.fact) >= hotKeyRows {
			r.ordering.hot = true
		}
	}
}
