package batch

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// The first byte of every value in the cold store.
const (
	kindSmall  = 1 + iota // a key's record that holds its copies
	kindLarge             // a key's record that holds its buckets
	kindPage              // some of a large key's copies
	kindMember            // the buckets in which one member of a large key has events
	kindIndex             // the pages that some of a large key's ids are in
)

// sharedBits is how many top bits a large key's entries have in common with the key. A recompute can then write
// one range of keys after another, each while it is in the CPU's cache.
const sharedBits = 7

func beside(key, entry event.Hash) event.Hash {
	const own = 1<<(64-sharedBits) - 1
	return event.Hash{Hi: key.Hi&^own | entry.Hi&own, Lo: entry.Lo}
}

// memberEntry takes a member's mark, so that a tombstone is enough to find the entry.
func memberEntry(key event.Hash, f *feature.Feature, mark event.Hash) event.Hash {
	return beside(key, key.Combine(event.Hash{Lo: 1 + uint32(f.Bit)}).Combine(mark))
}

func damaged(key event.Hash) error { return fmt.Errorf("batch view entry %s: %w", key, vfs.ErrDamaged) }

func checked(r *codec.Reader, key event.Hash) error {
	if r.Err() != nil {
		return damaged(key)
	}
	return nil
}

// A head starts a key's record.
type head struct {
	kind       byte
	slot       uint8
	since      uint32
	correction correction
}

// A correction is the last log entry with a copy that sorts before one logged earlier, on a distinct feature.
// Only such a copy makes the batch view's members differ from those that the live views had.
type correction struct {
	index uint64
	until int64 // the moment from which no window holds a copy that it concerns
}

func (h *head) appendHead(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, h.kind, h.slot), uint64(h.since))
	if h.correction.index == 0 {
		return append(dst, 0)
	}
	return binary.AppendVarint(binary.AppendUvarint(dst, h.correction.index), h.correction.until)
}

func (h *head) read(r *codec.Reader) {
	*h = head{kind: r.Byte(), slot: r.Byte(), since: uint32(r.Uvarint())}
	h.correction.index = r.Uvarint()
	if h.correction.index != 0 {
		h.correction.until = r.Varint()
	}
	if h.kind != kindSmall && h.kind != kindLarge {
		r.Fail()
	}
}

// A Bucket is one feature's figure for one key and one span of time.
type Bucket struct {
	Start int64
	Total tally.Total

	events int64  // its events, or for a distinct feature its members
	from   uint64 // extremes: no event of the bucket was logged before this index
	unsure bool   // extremes: the event that Total came from has lost, so Total is only a bound
}

// buckets are one feature's, newest first.
type buckets []Bucket

// at finds or inserts the bucket that starts at start.
func (bs *buckets) at(start int64) *Bucket {
	list, i := *bs, 0
	if len(list) > 0 && list[0].Start > start { // most events are in the newest
		i = sort.Search(len(list), func(i int) bool { return list[i].Start <= start })
	}
	if i == len(list) || list[i].Start != start {
		*bs = slices.Insert(list, i, Bucket{Start: start})
	}
	return &(*bs)[i]
}

// hasTotal reports whether a feature's buckets need a total besides their number of events.
func hasTotal(f *feature.Feature) bool { return f.Kind != feature.Count && f.Kind != feature.Distinct }

// append encodes the buckets that have events. Each starts with its distance from the one before, in buckets.
func (bs buckets) append(dst []byte, f *feature.Feature) []byte {
	previous := int64(0)
	for _, b := range bs {
		if b.events == 0 {
			continue
		}
		dst = binary.AppendUvarint(binary.AppendVarint(dst, (previous-b.Start)/f.Bucket), uint64(b.events))
		previous = b.Start
		if hasTotal(f) {
			dst = b.Total.Append(dst)
		}
		if !tally.Additive(f.Kind) {
			dst = binary.AppendUvarint(dst, b.from)
		}
	}
	return dst
}

// readNext decodes the bucket after b into b. It reports false at the end, or at a bucket that starts before from.
func (b *Bucket) readNext(r *codec.Reader, f *feature.Feature, from int64) bool {
	if r.Len() == 0 {
		return false
	}
	b.Start -= r.Varint() * f.Bucket
	b.events = int64(r.Uvarint())
	b.Total = tally.Total{Lo: b.events}
	if hasTotal(f) {
		b.Total = tally.ReadTotal(r)
	}
	if !tally.Additive(f.Kind) {
		b.from = r.Uvarint()
	}
	return b.Start >= from
}

// totalFrom merges the encoded buckets that start at from or later. It reports false if they are malformed.
func totalFrom(list []byte, f *feature.Feature, from int64) (total tally.Total, ok bool) {
	r := codec.NewReader(list)
	for b := (Bucket{}); b.readNext(&r, f, from); {
		total.Merge(f.Kind, b.Total)
		if hasTotal(f) {
			continue
		}
		// Fast path: most buckets of a count are two one-byte varints, the first a positive distance.
		rest, events := list[len(list)-r.Len():], int64(0)
		for ; len(rest) >= 2 && rest[0]&0x81|rest[1]&0x80 == 0 && b.Start >= from; rest = rest[2:] {
			b.Start -= int64(rest[0]>>1) * f.Bucket
			if b.Start >= from {
				events += int64(rest[1])
			}
		}
		total.Merge(f.Kind, tally.Number(events))
		r.Take(r.Len() - len(rest))
	}
	return total, r.Err() == nil
}

// readBuckets appends the encoded buckets that start at from or later.
func readBuckets(dst buckets, r *codec.Reader, f *feature.Feature, from int64) buckets {
	for b := (Bucket{}); b.readNext(r, f, from); {
		dst = append(dst, b)
	}
	return dst
}
