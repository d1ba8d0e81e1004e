package keyindex

import (
	"slices"
	"sync"

	"example.com/velocity/internal/platform/offheap"
)

const (
	// A bin is the fingerprints with the same top bits. That leaves a posting room for the others, and for a span's number.
	binBits  = spanBits
	binCount = 1 << binBits
	spanMask = MostSpans - 1
	// batchSize is about how many postings are put into bins at a time, which then stay within a core's cache.
	batchSize = 1 << 17
	// paceEvery is how many postings take about 100 µs.
	paceEvery = 1 << 15
)

// A posting says that a span has a key: the low bits of the fingerprint, and then the span's number.
type posting = uint32

// A batch is postings by bin, and within each by span.
type batch struct {
	postings []posting
	starts   [binCount + 1]uint32
}

func (b *batch) bin(i uint32) []posting { return b.postings[b.starts[i]:b.starts[i+1]] }

// A Builder takes four bytes for each key that it is given, until Release. Search may be called during any of its other methods.
type Builder struct {
	salt     uint64
	bounds   bounds
	waiting  []uint64 // fingerprint<<spanBits | span
	postings int

	mu      sync.Mutex // held to change these, and by Search
	batches []*batch
	flushed bounds
}

// NewBuilder returns a Builder whose first span starts at an index.
func NewBuilder(salt, first uint64) *Builder {
	return &Builder{salt: salt, bounds: bounds{first}, flushed: bounds{first}}
}

// Release frees the keys. Only Search may follow, and then knows no entries.
func (b *Builder) Release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, batch := range b.batches {
		offheap.Free(batch.postings)
	}
	offheap.Free(b.waiting)
	b.batches, b.flushed, b.waiting = nil, b.flushed[:1], nil
}

// Add takes the keys of the next span, which ends before an index.
func (b *Builder) Add(keys []uint64, end uint64, pace func()) {
	if end == b.bounds[len(b.bounds)-1] {
		return
	}
	b.bounds = append(b.bounds[:min(len(b.bounds), MostSpans)], end)
	span := uint64(len(b.bounds) - 2)
	for _, key := range keys {
		b.waiting = offheap.Append(offheap.ForJobs, b.waiting, uint64(fingerprint(key, b.salt))<<spanBits|span)
	}
	if len(b.waiting) >= batchSize {
		b.Flush(pace)
	}
}

// Flush lets Search see all that has been added.
func (b *Builder) Flush(pace func()) {
	batches := b.batches
	if len(b.waiting) > 0 {
		batches = append(batches, newBatch(b.waiting, pace))
		b.postings, b.waiting = b.postings+len(b.waiting), b.waiting[:0]
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.batches, b.flushed = batches, append(b.flushed[:0], b.bounds...)
}

func newBatch(waiting []uint64, pace func()) *batch {
	b := &batch{postings: offheap.Make[posting](offheap.ForJobs, len(waiting))}
	for _, w := range waiting {
		b.starts[w>>32%binCount+1]++
	}
	for i := range binCount {
		b.starts[i+1] += b.starts[i]
	}
	next := b.starts
	for some := range slices.Chunk(waiting, paceEvery) {
		pace()
		for _, w := range some {
			at := &next[w>>32%binCount]
			b.postings[*at] = posting(w)
			*at++
		}
	}
	return b
}

// Search returns the spans that may have a key, in order, and the entries that it knows about.
func (b *Builder) Search(key uint64) (found []Span, known Span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	wanted := fingerprint(key, b.salt)
	for _, batch := range b.batches {
		for _, p := range batch.bin(wanted >> (32 - binBits)) {
			if p&^spanMask == wanted<<spanBits {
				found = append(found, b.flushed.span(p&spanMask))
			}
		}
	}
	return slices.Compact(found), Span{b.flushed[0], b.flushed[len(b.flushed)-1] - 1}
}
