package batch

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// membersWarmed is how many members' entries are prefetched at a time, and how far ahead at least.
const membersWarmed = 8

// A memberMove adds one of a member's events to a bucket, or takes one out.
type memberMove struct {
	start  int64
	events int32
	bit    uint8
}

// memberMoves are the changes to one large key's distinct members.
type memberMoves struct {
	moves   []memberMove
	byEntry tagList
	buckets buckets // of the member at hand
}

// reset makes room for about so many moves.
func (m *memberMoves) reset(moves int) {
	m.moves = emptied(m.moves, moves)
	m.byEntry.reset(moves)
}

func (m *memberMoves) add(entry event.Hash, move memberMove) {
	m.byEntry.add(entry, uint32(len(m.moves)))
	m.moves = append(m.moves, move)
}

func (r *run) rewriteMembers() error {
	k := r.large
	k.members.byEntry.sort(sharedBits, &r.pacer)
	r.out.order.reserve(len(k.members.moves))
	var lines prefetch.List
	for rest, warmed := k.members.byEntry.tags, 0; len(rest) > 0; {
		if !k.promoted && warmed < membersWarmed {
			for ; warmed < min(len(rest), 2*membersWarmed); warmed++ {
				r.base.Prefetch(&lines, rest[warmed].hash())
			}
			lines.Issue()
		}
		n := r.alike(rest)
		if err := r.rewriteMember(rest[:n]); err != nil {
			return err
		}
		r.did(n)
		rest, warmed = rest[n:], max(warmed-n, 0)
	}
	return nil
}

// rewriteMember updates one member's events, and counts it in the latest bucket that has any.
// Its entry keeps a count for every bucket, so that it can fall back when its latest event loses to an earlier copy.
func (r *run) rewriteMember(moves []tag) error {
	k, m, entry := r.large, &r.large.members, moves[0].hash()
	f := k.family.Features[m.moves[moves[0].item].bit]
	m.buckets = m.buckets[:0]
	isNew := false
	if !k.promoted {
		in, found, err := r.record.open(entry, kindMember, &r.record.entry)
		isNew = !found
		m.buckets = readBuckets(m.buckets, &in, f, r.horizon.Starts[f.Bit])
		if err != nil || in.Err() != nil {
			return cmp.Or(err, checked(&in, entry))
		}
	}
	if len(m.buckets) > 0 {
		k.features[f.Bit].at(m.buckets[0].Start).events--
	}
	for _, t := range moves {
		move := &m.moves[t.item]
		m.buckets.at(move.start).events += int64(move.events)
	}
	if i := slices.IndexFunc(m.buckets, func(b Bucket) bool { return b.events > 0 }); i >= 0 {
		k.features[f.Bit].at(m.buckets[i].Start).events++
	}
	r.out.value = m.buckets.append(append(r.out.value, kindMember), f)
	r.out.end(entry, m.buckets[0].Start+f.Window+f.Bucket, isNew && len(moves) == 1)
	return nil
}
