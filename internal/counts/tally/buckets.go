package tally

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/feature"
)

// Buckets holds many keys' buckets in memory. Each key has one list, newest first, known by its head.
type Buckets struct{ cells table.Arena[cell] }

type cell struct {
	start int64
	total Total
	next  table.Ref
	bit   uint8
}

// Add merges an increment into the bucket that holds time.
func (b *Buckets) Add(head *table.Ref, f *feature.Feature, time int64, increment Total) {
	for r := *head; r != 0; {
		c := b.cells.At(r)
		if c.bit == f.Bit && uint64(time-c.start) < uint64(f.Bucket) {
			c.total.Merge(f.Kind, increment)
			return
		}
		r = c.next
	}
	b.push(head, cell{start: f.BucketStart(time), total: increment, bit: f.Bit})
}

func (b *Buckets) push(head *table.Ref, c cell) {
	r, stored := b.cells.New()
	c.next, *head = *head, r
	*stored = c
}

// AddTo merges a list's buckets that are in the window into totals, for the features in mask.
func (b *Buckets) AddTo(totals *Totals, head table.Ref, w *Window, mask uint8) {
	for r := head; r != 0; {
		c := b.cells.At(r)
		if mask>>c.bit&1 != 0 && c.start >= w.Starts[c.bit] {
			totals[c.bit].Merge(w.Family.Features[c.bit].Kind, c.total)
		}
		r = c.next
	}
}

// AppendList encodes a list, with times relative to base: for each bucket 1 + bit, start and total, and then a zero.
func (b *Buckets) AppendList(dst []byte, head table.Ref, base int64) []byte {
	for r := head; r != 0; {
		c := b.cells.At(r)
		dst = c.total.Append(binary.AppendVarint(append(dst, c.bit+1), c.start-base))
		r = c.next
	}
	return append(dst, 0)
}

// ReadList decodes what AppendList wrote into a new list.
func (b *Buckets) ReadList(r *codec.Reader, base int64) (head table.Ref) {
	for tag := r.Byte(); tag != 0; tag = r.Byte() {
		b.push(&head, cell{bit: (tag - 1) % feature.FamilySize, start: base + r.Varint(), total: ReadTotal(r)})
	}
	return head
}

// Warm loads the first buckets of some lists.
func (b *Buckets) Warm(w *table.Warmer, heads []table.Ref) {
	w.Follow(heads, func(r table.Ref) table.Ref { return b.cells.At(r).next })
}

// Bytes returns the memory held.
func (b *Buckets) Bytes() int64 { return b.cells.Bytes() }
