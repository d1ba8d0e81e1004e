// Package stream is the streaming path: a consumer that follows the applied log at its own position, and folds the
// increments of long windows into buckets. What it hasn't consumed stays in the inline view, so its lag changes no count.
// A key gets buckets once it is busy: until then its few copies are smaller than buckets, and quicker to read.
//
// Nothing here is safe for concurrent use.
package stream

import (
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// A Generation holds the buckets for one inline.Generation, and is dropped with it. The zero value is empty.
type Generation struct {
	consumed inline.CopyRef
	heads    table.Arena[table.Ref] // each busy key's list of buckets, by inline.BusyRef
	buckets  tally.Buckets
}

// Consumed implements inline.Consumer.
func (g *Generation) Consumed() inline.CopyRef { return g.consumed }

// Consume takes over a copy's long-window increments. Copies come in order, and a replay changes nothing.
// A copy that is Streamed must be resolved.
func (g *Generation) Consume(source *inline.Generation, c inline.CopyRef) {
	if c <= g.consumed {
		return
	}
	g.consumed = c
	if !source.Streamed(c) {
		return
	}
	k := table.Ref(source.Busy(source.KeyOf(c)))
	for g.heads.Last() < k {
		g.heads.New()
	}
	head := g.heads.At(k)
	for c := range source.StreamedWith(c) {
		source.LongIncrements(c, func(f *feature.Feature, time int64, increment tally.Total) {
			g.buckets.Add(head, f, time, increment)
		})
	}
}

func (g *Generation) head(k inline.BusyRef) table.Ref {
	if table.Ref(k) > g.heads.Last() {
		return 0
	}
	return *g.heads.At(table.Ref(k))
}

// AddTo implements inline.Consumer.
func (g *Generation) AddTo(totals *tally.Totals, k inline.BusyRef, w *tally.Window, mask uint8) {
	g.buckets.AddTo(totals, g.head(k), w, mask)
}

// Warm loads what consuming a range of copies will touch into the CPU's cache, side by side.
func (g *Generation) Warm(source *inline.Generation, from, to inline.CopyRef) {
	const bucketsWalked = 2
	var lines prefetch.List
	streamed := make([]inline.CopyRef, 0, 256)
	for c := from; c <= to; c++ {
		if source.Streamed(c) {
			streamed = append(streamed, c)
			source.PrefetchKeyOf(&lines, c)
		}
	}
	for depth := 1; depth <= bucketsWalked; depth++ {
		lines.Issue()
		for _, c := range streamed {
			g.buckets.Prefetch(&lines, g.head(source.Busy(source.KeyOf(c))), depth)
		}
	}
	lines.Issue()
}

// Free empties the generation, and gives its memory back.
func (g *Generation) Free() {
	g.consumed = 0
	g.heads.Free()
	g.buckets.Free()
}

// Bytes returns the memory in use.
func (g *Generation) Bytes() int64 { return g.heads.Bytes() + g.buckets.Bytes() }
