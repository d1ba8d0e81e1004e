package inline

import (
	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/event"
)

// Warm loads what finding and walking some keys will touch, and returns the KeyRefs that it seems to have.
func (g *Generation) Warm(w *table.Warmer, keys []event.Hash) []table.Ref {
	found := w.Search(&g.index, keys)
	copies := w.Follow(found, func(k table.Ref) table.Ref { return table.Ref(g.keys.At(k).last) })
	for depth := 0; len(copies) > 0 && depth < min(g.BusyAfter, mostWarmedCopies); depth++ {
		copies = w.Follow(copies, func(c table.Ref) table.Ref { return table.Ref(g.copies.At(c).prev) })
	}
	return found
}

// mostWarmedCopies covers nearly every key that isn't busy. Going deeper mostly loads copies of busy keys, for nothing.
const mostWarmedCopies = 4

// Warm loads the queues of some keys, and the oldest copy in each.
func (p *Pending) Warm(w *table.Warmer, keys []event.Hash) {
	oldest := w.Follow(w.Search(&p.byKey, keys), func(q table.Ref) table.Ref { return p.queues.At(q).first })
	w.Follow(oldest, func(h table.Ref) table.Ref { return p.held.At(h).next })
}
