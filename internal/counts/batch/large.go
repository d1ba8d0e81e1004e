package batch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// warmAhead is how many ids before its turn an entry is prefetched.
const warmAhead = 8

// A largeKey is a large key's record while it is being rewritten.
type largeKey struct {
	head
	family   *feature.Family
	key      event.Hash
	newest   int64
	features [feature.FamilySize]buckets

	promoted bool // it was small until now, so it has no entries to look up
	id       []candidate
	moves    []memberMove
	member   buckets
	list     []byte
}

// A memberMove adds one of a member's events to a bucket, or takes one out.
type memberMove struct {
	member event.Hash
	start  int64
	events int32
	bit    uint8
}

// rewriteLarge applies r.copies to the key's buckets, and rewrites the entries of the ids and members concerned.
func (r *run) rewriteLarge(horizon *tally.Window, keepFrom int64) error {
	k, err := r.loadLarge(horizon)
	if err != nil {
		return err
	}
	var lines prefetch.List
	for rest, warmed := r.copies, 0; len(rest) > 0; {
		for ; !k.promoted && warmed < min(len(rest), warmAhead); warmed++ {
			r.base.Prefetch(&lines, idEntry(k.key, rest[warmed].ID))
		}
		lines.Issue()
		n := leading(rest, sameID)
		if err := r.rewriteID(k, rest[:n], horizon, keepFrom); err != nil {
			return err
		}
		r.did(n)
		rest, warmed = rest[n:], max(warmed-n, 0)
	}
	if err := r.rewriteMembers(k, horizon); err != nil {
		return err
	}
	k.head = r.record.head
	k.kind = kindLarge
	if k.unsureBuckets(func(*feature.Feature, *Bucket) {}) {
		r.unsure, r.large = append(r.unsure, k), nil
	} else {
		r.emitLarge(k)
	}
	return nil
}

func (r *run) loadLarge(horizon *tally.Window) (k *largeKey, err error) {
	if r.large == nil {
		r.large = new(largeKey)
	}
	k, record := r.large, &r.record
	k.family, k.key, k.promoted, k.moves = record.family, record.key, !record.Large(), k.moves[:0]
	for i := range k.features {
		k.features[i] = k.features[i][:0]
	}
	if k.promoted {
		k.newest = tally.Never
		for i := range r.copies {
			r.copies[i].won = 0
		}
		return k, nil
	}
	k.newest = record.newest
	for i, f := range k.family.Features {
		if k.features[i], err = record.buckets(k.features[i], f, horizon.Starts[i]); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// rewriteID chooses an id's winners again, and moves the buckets from the old winners to the new.
func (r *run) rewriteID(k *largeKey, copies []candidate, horizon *tally.Window, keepFrom int64) error {
	isNew := false
	if !k.promoted {
		had, err := r.record.idCopies(copies[0].ID)
		if err != nil {
			return err
		}
		isNew = len(had) == 0
		if !isNew {
			k.id = append(appendKept(k.id[:0], had, keepFrom), copies...)
			copies = sortCopies(k.id)
		}
	}
	r.chooseWinners(copies)
	for i := range copies {
		c := &copies[i]
		for m := c.won &^ c.Wins & horizon.Holds(c.Time); m != 0; m &= m - 1 {
			k.remove(tally.First(k.family, m), c)
		}
	}
	for i := range copies {
		c := &copies[i]
		for m := c.Wins &^ c.won & horizon.Holds(c.Time); m != 0; m &= m - 1 {
			k.add(tally.First(k.family, m), c)
		}
	}
	if len(copies) > r.SmallLimit {
		copies = thin(copies, r.Defs.IDMemory)
	}
	r.out.value = append(r.out.value, kindID)
	k.newest = max(k.newest, r.emitCopies(idEntry(k.key, copies[0].ID), copies, isNew))
	return nil
}

func (k *largeKey) add(f *feature.Feature, c *candidate) {
	start := f.BucketStart(c.Time)
	if f.Kind == feature.Distinct {
		k.moves = append(k.moves, memberMove{c.Member(f), start, 1, f.Bit})
		return
	}
	b, value := k.features[f.Bit].at(start), tally.Of(f, &c.Fact)
	if b.events == 0 {
		*b = Bucket{Start: start, from: c.index}
	}
	b.Total.Merge(f.Kind, value)
	b.events, b.from, b.unsure = b.events+1, min(b.from, c.index), b.unsure && b.Total != value
}

func (k *largeKey) remove(f *feature.Feature, c *candidate) {
	start := f.BucketStart(c.Time)
	if f.Kind == feature.Distinct {
		k.moves = append(k.moves, memberMove{c.Member(f), start, -1, f.Bit})
		return
	}
	b, value := k.features[f.Bit].at(start), tally.Of(f, &c.Fact)
	b.events--
	if tally.Additive(f.Kind) {
		b.Total.Merge(f.Kind, value.Negated())
	} else {
		b.unsure = b.events > 0 && (b.unsure || b.Total == value)
	}
}

func (r *run) rewriteMembers(k *largeKey, horizon *tally.Window) error {
	slices.SortFunc(k.moves, func(a, b memberMove) int {
		return cmp.Or(cmp.Compare(a.bit, b.bit), a.member.Compare(b.member))
	})
	for rest := k.moves; len(rest) > 0; {
		n := leading(rest, func(a, b *memberMove) bool { return a.bit == b.bit && a.member == b.member })
		if err := r.rewriteMember(k, rest[:n], horizon); err != nil {
			return err
		}
		r.did(n)
		rest = rest[n:]
	}
	return nil
}

// rewriteMember updates one member's events, and counts it in the latest bucket that has any.
// Its entry keeps a count for every bucket, so that it can fall back when its latest event loses to an earlier copy.
func (r *run) rewriteMember(k *largeKey, moves []memberMove, horizon *tally.Window) error {
	f := k.family.Features[moves[0].bit]
	entry := memberEntry(k.key, f, moves[0].member)
	k.member = k.member[:0]
	isNew := false
	if !k.promoted {
		in, found, err := r.record.open(entry, kindMember)
		isNew = !found
		k.member = readBuckets(k.member, &in, f, horizon.Starts[f.Bit])
		if err != nil || in.Err() != nil {
			return cmp.Or(err, checked(&in, entry))
		}
	}
	if len(k.member) > 0 {
		k.features[f.Bit].at(k.member[0].Start).events--
	}
	for _, move := range moves {
		k.member.at(move.start).events += int64(move.events)
	}
	if i := slices.IndexFunc(k.member, func(b Bucket) bool { return b.events > 0 }); i >= 0 {
		k.features[f.Bit].at(k.member[i].Start).events++
	}
	r.out.value = k.member.append(append(r.out.value, kindMember), f)
	r.out.end(entry, k.member[0].Start+f.Window+f.Bucket, isNew && len(moves) == 1)
	return nil
}

func (r *run) emitLarge(k *largeKey) {
	r.out.value = binary.AppendVarint(k.append(r.out.value), k.newest)
	for i, f := range k.family.Features {
		k.list = k.features[i].append(k.list[:0], f)
		r.out.value = codec.AppendBytes(r.out.value, k.list)
	}
	r.out.end(k.key, r.forgottenAt(k.family, k.newest), false)
}
