package legacy

import (
	"slices"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/wire"
)

// A touch is what an event means to one of its keys.
type touch struct {
	family *feature.Family // nil if the family is gone
	key    event.Hash
	fact   feature.Fact
	erased bool // the event is from before the key's erasure
	unread bool // it will only be held, which needs nothing of the batch view
}

func (t *touch) counted() bool { return t.family != nil && !t.erased }

// appendTouches appends one touch for each of the families.
func appendTouches(dst []touch, defs *feature.Set, families event.FamilyMask, e *event.Event) []touch {
	for ; families != 0; families &= families - 1 {
		dst = append(dst, touch{})
		t := &dst[len(dst)-1]
		if t.family = defs.CountedOn(families.First(), e); t.family != nil {
			t.key = t.family.Key(e)
			t.family.PutFact(&t.fact, e)
		}
	}
	return dst
}

// Reset empties the batch for so many asks of another frame, and keeps its memory.
func (b *Batch) Reset(f *Frame, asks int) {
	b.Frame, b.Asks, b.prepared, b.store = f, slices.Grow(b.Asks[:0], asks), nil, nil
}

// Add adds one of those asks.
func (b *Batch) Add(call *wire.Call, part *wire.Part) *Ask {
	b.Asks = b.Asks[:len(b.Asks)+1]
	ask := &b.Asks[len(b.Asks)-1]
	*ask = Ask{}
	ask.Call, ask.Part = call, *part
	return ask
}

// Prepare works out the batch's keys, which needs no lock. Serve does it again if the replica has other definitions.
func (b *Batch) Prepare(defs *feature.Set) {
	b.prepared, b.touches = defs, b.touches[:0]
	for i := range b.Asks {
		ask, first := &b.Asks[i], len(b.touches)
		e := &ask.Call.Event
		b.touches = appendTouches(b.touches, defs, ask.Part.Families, e)
		ask.touches = b.touches[first:]
		for j := range ask.touches {
			ask.touches[j].unread = !ask.detached && b.spares(ask)
		}
		s := &ask.share
		s.copy, s.sender, s.families, s.home = e.Copy, e.Sender, ask.Part.Families, ask.Part.Flags&wire.Home != 0
	}
}

// Locate lists the first cache lines that serving a prepared batch will miss. It takes no lock.
func (r *Path) Locate(lines *prefetch.List, b *Batch) {
	b.store = r.prefetchable.Load()
	if b.store == nil {
		return
	}
	b.store.PrefetchHead(lines)
	for i := range b.Asks {
		lines.Write(r.pending.chainAddress(&b.Asks[i].share))
	}
	for i := range b.touches {
		b.store.Locate(lines, b.touches[i].key)
	}
}

// Prefetch lists the lines that come after those of Locate.
func (b *Batch) Prefetch(lines *prefetch.List) {
	if b.store == nil {
		return
	}
	for i := range b.touches {
		b.store.Prefetch(lines, b.touches[i].key, !b.touches[i].unread)
	}
}

// prefetchRows starts loading the pending rows that a batch will read and write.
func (r *Path) prefetchRows(b *Batch) {
	var lines prefetch.List
	for i := range b.Asks {
		r.pending.prefetchRow(&lines, &b.Asks[i].share)
	}
	r.pending.prefetchNext(&lines, len(b.Asks))
	lines.Issue()
}

// warm loads the rest of what some prefetched keys need into the CPU's cache.
func (r *Path) warm(touches []touch, applying bool) {
	w := counts.Warmer{Store: r.store, Applying: applying}
	for i := range touches {
		if t := &touches[i]; t.family != nil {
			w.Add(t.family, t.key, &t.fact, !applying && !t.unread)
		}
	}
	w.Finish()
}
