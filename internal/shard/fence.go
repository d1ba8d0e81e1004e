package shard

import (
	"math/bits"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/feature"
)

// Definitions that are Backfilling take a shard through three logged steps:
//
//  1. Once coordinators use them, the leader logs a fence. A replica that has applied it refuses calls under earlier versions.
//  2. Each serving replica applies and saves all that it has pending, and then writes a marker. With markers from a majority,
//     the log holds every event that was or will be acknowledged under an earlier version.
//  3. The leader replays the log up to there for the new families (backfill.go), and logs how far it has come.
//
// An earlier version's row can still reach the log after that, but only one marked Forward, which the courier upgrades.

const (
	fenceStep    = iota + 1 // nothing
	drainedStep             // seat, its incarnation
	replayedStep            // index, whether entries had expired
)

const (
	// fenceAfter lets coordinators hear of the definitions first, so that few calls have to be sent again.
	fenceAfter = 500 * time.Millisecond
	// keptSlack is the part of expirySlack that events stamped in the future can use up.
	keptSlack = 3 * feature.Minute
)

// backfill is the logged progress of that. It pins the log.
type backfill struct {
	Fence uint32 `json:"fence,omitempty"`
	// KeptFrom is an event time from which, under any earlier definitions, no replica has let a copy of an event expire.
	KeptFrom int64 `json:"kept_from,omitempty"`

	Marked  uint8  `json:"marked,omitempty"` // a bit for each seat that has drained
	End     uint64 `json:"end,omitempty"`    // the entry that made those a majority
	Through uint64 `json:"through,omitempty"`
	Gap     bool   `json:"gap,omitempty"` // the replay found entries missing
}

func (b *backfill) done() bool { return b.End != 0 && b.Through >= b.End }

// restartBackfill comes just before new definitions replace r.defs.
func (r *Replica) restartBackfill() {
	b := &r.state.Backfill
	*b = backfill{Fence: b.Fence, KeptFrom: b.KeptFrom}
	if r.defs != nil {
		b.KeptFrom = max(b.KeptFrom, r.state.Time-r.defs.Retention()-expirySlack+keptSlack+r.defs.IDMemory)
	}
}

func (r *Replica) backfilling() bool {
	return r.defs != nil && r.defs.Backfilling && !r.state.Backfill.done()
}

// backfillNeeds returns the first entry that the backfill may still read.
func (r *Replica) backfillNeeds() uint64 {
	if r.backfilling() {
		return r.state.Backfill.Through + 1
	}
	return noIndex
}

func (r *Replica) backfillEntry(step uint64, fields ...uint64) []byte {
	return codec.AppendUvarints(encodeEntry(backfillEntry, uint64(r.defs.Version), step), fields...)
}

func (r *Replica) applyBackfill(index uint64, body *codec.Reader) {
	b := &r.state.Backfill
	if body.Uvarint() != r.state.DocumentVersion {
		return
	}
	switch body.Uvarint() {
	case fenceStep:
		b.Fence = uint32(r.state.DocumentVersion)
	case drainedStep:
		seat, incarnation := body.Uvarint(), body.Uvarint()
		if r.state.isCurrent(seat, incarnation) {
			b.Marked |= 1 << seat
		}
		if b.End == 0 && bits.OnesCount8(b.Marked) >= cluster.Majority(len(r.state.Seats)) {
			b.End = index
		}
	case replayedStep:
		through, gap := body.Uvarint(), body.Uvarint() != 0
		b.Through, b.Gap = max(b.Through, through), b.Gap || gap
	}
}

// fencing is what a replica remembers of its attempts at the first two steps.
type fencing struct {
	inUse   uint32 // the newest definitions that the map has given to coordinators
	since   time.Duration
	triedAt time.Duration
}

// changeDefinitions takes this replica's next step in a change of definitions, if there is one.
func (r *Replica) changeDefinitions() {
	m := r.Node.Map()
	if m.Upcoming == nil && !m.Features.Backfilling {
		return
	}
	if r.Shard == cluster.Control {
		r.advanceRollout(m)
		return
	}
	now, b := r.Host.Now(), &r.state.Backfill
	if r.fencing.inUse != m.Features.Version {
		r.fencing.inUse, r.fencing.since = m.Features.Version, now
	}
	switch {
	case !r.backfilling() || r.defs.Version != m.Features.Version:
	case b.End != 0:
		r.replayForBackfill()
	case now-r.fencing.triedAt < markAgainAfter:
	case b.Fence == r.defs.Version:
		r.markDrained(now)
	case r.group.Leading() && now-r.fencing.since >= fenceAfter:
		r.fencing.triedAt = now
		r.group.Propose(r.backfillEntry(fenceStep))
	}
	r.reportRollout(m, now)
}

func (r *Replica) markDrained(now time.Duration) {
	if !r.serving || r.state.Backfill.Marked>>r.seat&1 != 0 {
		return
	}
	r.fencing.triedAt = now
	id, marker := r.id, r.backfillEntry(drainedStep, uint64(r.seat), uint64(r.state.Seats[r.seat].Incarnation))
	r.whenDrained(false, now+drainTimeout, func() {
		if r.id == id && r.serving {
			r.propose(marker)
		}
	})
}
