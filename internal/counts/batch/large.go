package batch

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A largeKey is a large key's record while it is being rewritten.
type largeKey struct {
	head
	family   *feature.Family
	key      event.Hash
	marker   event.Marker
	newest   int64
	features [feature.FamilySize]buckets
	shelver
	copies stored // those in no page, once the key's arrivals are merged

	promoted bool // it was small until now, so it has no members' entries to look up
	members  memberMoves
	list     []byte
}

// openLarge starts to rewrite the key at hand as a large one, which it may not have been until now.
func (r *run) openLarge() (err error) {
	if r.large == nil {
		r.large = new(largeKey)
	}
	k, record := r.large, &r.record
	k.family, k.key, k.marker, k.promoted = record.family, record.key, r.base.Marker(), !record.Large()
	k.members.reset(r.arrivals * bits.OnesCount8(r.horizon.Distinct))
	for i := range k.features {
		k.features[i] = k.features[i][:0]
	}
	if k.promoted {
		record.kind, record.shelf = kindLarge, shelf{}
		k.count(record.copies, 0, r.horizon)
		k.count(r.added, 0, r.horizon)
		return r.openShelf()
	}
	r.newest = max(r.newest, record.newest)
	for i, f := range k.family.Features {
		if k.features[i], err = record.buckets(k.features[i], f, r.horizon.Starts[i]); err != nil {
			return err
		}
	}
	return r.openShelf()
}

// count adds the winners among some copies, which were logged at an index or later, to the buckets.
func (k *largeKey) count(copies stored, index uint64, horizon *horizon) {
	c := candidate{index: index}
	for ; len(copies) > 0; copies = copies.rest() {
		copies.decode(&c.Copy)
		k.addWins(&c, horizon)
	}
}

// recount moves the buckets from an id's old winners to its new ones.
func (k *largeKey) recount(copies []candidate, horizon *horizon) {
	for i := range copies {
		c := &copies[i]
		for m := c.won &^ c.Wins & horizon.Holds(c.Time); m != 0; m &= m - 1 {
			k.remove(tally.First(k.family, m), c)
		}
	}
	for i := range copies {
		k.addWins(&copies[i], horizon)
	}
}

func (k *largeKey) addWins(c *candidate, horizon *horizon) {
	for m := c.Wins &^ c.won & horizon.Holds(c.Time); m != 0; m &= m - 1 {
		k.add(tally.First(k.family, m), c)
	}
}

func (k *largeKey) entryOf(f *feature.Feature, c *candidate) event.Hash {
	return memberEntry(k.key, f, k.marker.Mark(c.Member(f)))
}

func (k *largeKey) add(f *feature.Feature, c *candidate) {
	start := f.BucketStart(c.Time)
	if f.Kind == feature.Distinct {
		k.members.add(k.entryOf(f, c), memberMove{start, 1, f.Bit})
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
		k.members.add(k.entryOf(f, c), memberMove{start, -1, f.Bit})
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

// closeLarge writes the key's entries, and its record unless that must wait for rescanExtremes.
func (r *run) closeLarge() error {
	k := r.large
	k.head, k.newest, k.copies = r.record.head, r.newest, append(append(k.copies[:0], r.record.copies...), r.added...)
	if r.unshelved > r.SmallLimit || k.pages > r.record.shelf.pages { // a busy key's record is read often, so keep it short
		r.shelve(k.copies)
		k.copies = k.copies[:0]
	}
	if err := r.closeShelf(); err != nil {
		return err
	}
	if err := r.rewriteMembers(); err != nil {
		return err
	}
	if k.unsureBuckets(func(*feature.Feature, *Bucket) {}) {
		r.unsure, r.large = append(r.unsure, k), nil
		return nil
	}
	r.out.value = k.append(r.out.value)
	r.out.endInOrder(k.key, r.forgottenAt(k.family, k.newest), false)
	return nil
}

func (k *largeKey) append(dst []byte) []byte {
	dst = binary.AppendVarint(k.appendHead(dst), k.newest)
	for i, f := range k.family.Features {
		k.list = k.features[i].append(k.list[:0], f)
		dst = codec.AppendBytes(dst, k.list)
	}
	return append(k.shelf.append(dst), k.copies...)
}
