package rollout

import (
	"cmp"
	"math/bits"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
)

// Definitions that are Backfilling take a shard through three logged steps:
//
//  1. Once coordinators use them, the leader logs a fence. A replica that has applied it refuses calls under earlier versions.
//  2. Each serving replica applies and saves all that it has unlogged, and then writes a marker. With markers from a majority,
//     the log holds every event that was or will be acknowledged under an earlier version.
//  3. The leader replays the log up to there for the new groups (backfill.go), and logs how far it has come.
//
// An earlier version's row can still reach the log after that, but only one marked Forward, which delivery upgrades.

const (
	fenceStep    = iota + 1 // nothing
	drainedStep             // seat, its incarnation
	replayedStep            // index, whether entries had expired
	refillStep              // nothing
	refilledStep            // as replayedStep
	completeStep            // a time, as in a Completeness
	breakEndStep            // a time after the latest resume; see breaks.go
	carriedStep             // index, the log time before which all is carried, the leader's time, its id memory; see carrying.go
	undoneStep              // the JSON of a feature.Undone
)

const (
	// fenceAfter lets coordinators hear of the definitions first, so that few calls have to be sent again.
	fenceAfter = 500 * time.Millisecond
	// keptSlack is the part of entry.ExpirySlack that events stamped in the future can use up.
	keptSlack = 3 * feature.Minute
)

// Backfill is the logged progress of that. It pins the log.
type Backfill struct {
	Fence uint32 `json:"fence,omitempty"`
	// KeptFrom is an event time from which, under any earlier definitions, no replica has let a copy of an event expire.
	KeptFrom int64 `json:"kept_from,omitempty"`
	// AlikeFrom is one from which none has lost anything to a retention that has since grown (trust.go). Release 0.6 leaves it zero.
	AlikeFrom int64 `json:"alike_from,omitempty"`
	// ShorterBefore is where the retention began when it last grew.
	ShorterBefore int64 `json:"shorter_before,omitempty"`

	Marked  uint8  `json:"marked,omitempty"` // a bit for each seat that has drained
	End     uint64 `json:"end,omitempty"`    // the entry that made those a majority
	Through uint64 `json:"through,omitempty"`
	Gap     bool   `json:"gap,omitempty"` // the replay found entries missing

	Refill   Refill           `json:"refill,omitzero"`
	Arrivals routing.Arrivals `json:"arrivals,omitempty"`
	Complete Completeness     `json:"complete,omitzero"`
	Breaks   region.Breaks    `json:"breaks,omitempty"`
	Carrying Carrying         `json:"carrying,omitzero"`
	Fillings []Filling        `json:"fillings,omitempty"`
	Undone   []feature.Undone `json:"undone,omitempty"`
}

func (b *Backfill) done() bool { return b.End != 0 && b.Through >= b.End }

func (r *Rollout) backfilling() bool {
	return r.Defs != nil && r.Defs.Backfilling && !r.backfill.done()
}

// Needs returns the first entry that the backfill may still read.
func (r *Rollout) Needs() uint64 {
	if r.backfilling() {
		return r.backfill.Through + 1
	}
	return entry.NoIndex
}

func (r *Rollout) stepEntry(step uint64, fields ...uint64) []byte {
	return codec.AppendUvarints(entry.Encode(entry.Backfill, uint64(r.Defs.Version), step), fields...)
}

// ApplyBackfill applies the body of an entry.Backfill.
func (r *Rollout) ApplyBackfill(index uint64, body *codec.Reader) {
	b := r.backfill
	if body.Uvarint() != r.document.Version {
		return
	}
	switch body.Uvarint() {
	case fenceStep:
		b.Fence = uint32(r.document.Version)
	case drainedStep:
		seat, incarnation := body.Uvarint(), body.Uvarint()
		if r.member.State().IsCurrent(seat, incarnation) {
			b.Marked |= 1 << seat
		}
		if b.End == 0 && bits.OnesCount8(b.Marked) >= cluster.Majority(len(r.member.State().Seats)) {
			b.End = index
		}
	case replayedStep:
		through, gap := body.Uvarint(), body.Uvarint() != 0
		b.Through, b.Gap = max(b.Through, through), b.Gap || gap
	case refillStep:
		b.Refill.End = cmp.Or(b.Refill.End, index)
	case refilledStep:
		b.Refill.Through = max(b.Refill.Through, body.Uvarint())
	case completeStep:
		b.Complete.At = max(b.Complete.At, int64(body.Uvarint()))
	case breakEndStep:
		b.Breaks = b.Breaks.Dated(int64(body.Uvarint()))
	case carriedStep:
		b.Carrying.apply(index, body.Uvarint(), int64(body.Uvarint()), int64(body.Uvarint()), int64(body.Uvarint()))
	case undoneStep:
		b.keepUndone(body.Rest())
	}
}

// Tick takes this replica's next step in a change of definitions, if there is one.
func (r *Rollout) Tick() {
	r.markCompleteIfDue()
	m := r.Node.Map()
	r.beginListingBreaks(m)
	r.reportBreaks(m)
	if m.Upcoming == nil && !m.Features.Backfilling {
		r.dateUpgrade(m)
		r.refill(m)
		r.carryIfDue(m)
		return
	}
	if r.Shard == cluster.Control {
		r.advanceRollout(m)
		return
	}
	now, b := r.Host.Now(), r.backfill
	if r.inUse != m.Features.Version {
		r.inUse, r.since = m.Features.Version, now
	}
	switch {
	case r.Defs == nil || r.Defs.Version != m.Features.Version:
	case b.End != 0 && r.namesToPassOn(m) != nil:
		r.requestNames(r.namesToPassOn(m))
	case r.pursues():
		r.pursue()
	case !r.backfilling():
	case b.End != 0:
		r.replay(replayedStep, b.Through, b.End)
	case now-r.triedAt < core.ProposeAgainAfter:
	case b.Fence == r.Defs.Version:
		r.markDrained(now)
	case r.Raft.Leading() && now-r.since >= fenceAfter:
		r.triedAt = now
		r.Raft.Propose(r.stepEntry(fenceStep))
	}
	r.reportRollout(m)
}

func (r *Rollout) markDrained(now time.Duration) {
	if !r.member.Serving() {
		return
	}
	seat, incarnation := r.member.Seat()
	if r.backfill.Marked>>seat&1 != 0 {
		return
	}
	r.triedAt = now
	id, marker := r.member.ID(), r.stepEntry(drainedStep, uint64(seat), incarnation)
	r.WhenDrained(false, now+core.DrainTimeout, func() {
		if r.member.ID() == id && r.member.Serving() {
			r.Propose(marker)
		}
	})
}
