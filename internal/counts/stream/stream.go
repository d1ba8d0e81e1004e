// Package stream is the streaming path: a consumer that follows the applied log at its own position, and folds the
// increments of long windows into buckets. What it hasn't consumed stays in the inline view, so its lag changes no count.
//
// Nothing here is safe for concurrent use.
package stream

import (
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/feature"
)

// A Generation holds the buckets for one inline.Generation, and is dropped with it. The zero value is empty.
type Generation struct {
	consumed inline.CopyRef
	heads    table.Arena[table.Ref] // each key's list of buckets, by inline.KeyRef
	buckets  tally.Buckets
	keys     []table.Ref // scratch
}

// Consumed implements inline.Consumer.
func (g *Generation) Consumed() inline.CopyRef { return g.consumed }

// Consume takes over a resolved copy's long-window increments. Copies come in order, and a replay changes nothing.
func (g *Generation) Consume(source *inline.Generation, c inline.CopyRef) {
	if c <= g.consumed {
		return
	}
	g.consumed = c
	k := table.Ref(source.KeyOf(c))
	for g.heads.Last() < k {
		g.heads.New()
	}
	head := g.heads.At(k)
	source.LongIncrements(c, func(f *feature.Feature, time int64, increment tally.Total) {
		g.buckets.Add(head, f, time, increment)
	})
}

// AddTo implements inline.Consumer.
func (g *Generation) AddTo(totals *tally.Totals, k inline.KeyRef, w *tally.Window, mask uint8) {
	if table.Ref(k) <= g.heads.Last() {
		g.buckets.AddTo(totals, *g.heads.At(table.Ref(k)), w, mask)
	}
}

// Warm loads the first buckets of some keys, given as inline.KeyRefs.
func (g *Generation) Warm(w *table.Warmer, keys []table.Ref) {
	last := g.heads.Last()
	if last == 0 {
		return
	}
	g.buckets.Warm(w, w.Follow(keys, func(k table.Ref) table.Ref { return *g.heads.At(min(k, last)) }))
}

// WarmCopies loads what consuming a range of copies will touch.
func (g *Generation) WarmCopies(w *table.Warmer, source *inline.Generation, from, to inline.CopyRef) {
	g.keys = g.keys[:0]
	for c := from; c <= to; c++ {
		g.keys = append(g.keys, table.Ref(source.KeyOf(c)))
	}
	w.Follow(g.keys, func(k table.Ref) table.Ref { return table.Ref(source.Unresolved(inline.KeyRef(k))) })
	g.Warm(w, g.keys)
}

// Free empties the generation, and gives its memory back.
func (g *Generation) Free() {
	g.consumed = 0
	g.heads.Free()
	g.buckets.Free()
}

// Bytes returns the memory in use.
func (g *Generation) Bytes() int64 { return g.heads.Bytes() + g.buckets.Bytes() }
