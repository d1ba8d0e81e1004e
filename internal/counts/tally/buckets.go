package tally

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// Buckets holds many keys' buckets in memory. They form lists, each sorted newest first and known by its head.
type Buckets struct{ cells table.Arena[cell] }

type cell struct {
	start int64
	total Total
	next  table.Ref
	bit   uint8
}

// Add merges an increment into the bucket that holds time, in the list that starts at link.
func (b *Buckets) Add(link *table.Ref, f *feature.Feature, time int64, increment Total) {
	start := f.BucketStart(time)
	for *link != 0 {
		c := b.cells.At(*link)
		if c.start < start {
			break
		}
		if c.bit == f.Bit && c.start == start {
			c.total.Merge(f.Kind, increment)
			return
		}
		link = &c.next
	}
	b.insert(link, cell{start: start, total: increment, bit: f.Bit})
}

// insert puts a bucket in at link, and returns the link after it.
func (b *Buckets) insert(link *table.Ref, c cell) *table.Ref {
	r, stored := b.cells.New()
	c.next, *link = *link, r
	*stored = c
	return &stored.next
}

// AddTo merges a list's buckets that are in the window into totals, for the features in mask.
func (b *Buckets) AddTo(totals *Totals, head table.Ref, w *Window, mask uint8) {
	for r, earliest := head, w.Earliest(mask); r != 0; {
		c := b.cells.At(r)
		if c.start < earliest {
			return
		}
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
	link := &head
	for tag := r.Byte(); tag != 0; tag = r.Byte() {
		link = b.insert(link, cell{bit: (tag - 1) % feature.FamilySize, start: base + r.Varint(), total: ReadTotal(r)})
	}
	return head
}

// Prefetch lists the bucket at a depth in a list, counting from 1. It reads those before it.
func (b *Buckets) Prefetch(lines *prefetch.List, head table.Ref, depth int) {
	for ; head != 0 && depth > 1; depth-- {
		head = b.cells.At(head).next
	}
	if head != 0 {
		lines.Write(prefetch.Address(b.cells.At(head)))
	}
}

// Free drops every list, and gives the memory back.
func (b *Buckets) Free() { b.cells.Free() }

// Bytes returns the memory in use.
func (b *Buckets) Bytes() int64 { return b.cells.Bytes() }
