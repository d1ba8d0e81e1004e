package shard

import (
	"unsafe"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// A touch is what an event means to one of its keys.
type touch struct {
	family *feature.Family // nil if the family is gone
	key    event.Hash
	fact   feature.Fact
	erased bool // the event is from before the key's erasure
}

func (t *touch) counted() bool { return t.family != nil && !t.erased }

// appendTouches appends one touch for each of the families.
func appendTouches(dst []touch, defs *feature.Set, families event.FamilyMask, e *event.Event) []touch {
	for ; families != 0; families &= families - 1 {
		dst = append(dst, touch{family: defs.CountedOn(families.First(), e)})
		if t := &dst[len(dst)-1]; t.family != nil {
			t.key, t.fact = t.family.Key(e), t.family.Fact(e)
		}
	}
	return dst
}

// Reset empties the batch for another frame, and keeps its memory.
func (b *Batch) Reset(f *Frame) { b.Frame, b.Asks, b.prepared, b.store = f, b.Asks[:0], nil, nil }

// Prepare works out the batch's keys, which needs no lock. Serve does it again if the replica has other definitions.
func (b *Batch) Prepare(defs *feature.Set) {
	b.prepared, b.touches = defs, b.touches[:0]
	for i := range b.Asks {
		ask, first := &b.Asks[i], len(b.touches)
		b.touches = appendTouches(b.touches, defs, ask.Part.Families, &ask.Call.Event)
		ask.touches = b.touches[first:]
	}
}

// Locate lists the first cache lines that serving a prepared batch will miss. It takes no lock.
func (r *Replica) Locate(lines *prefetch.List, b *Batch) {
	b.store = r.prefetchable.Load()
	if b.store == nil {
		return
	}
	lines.ReadAll(prefetch.Address(&r.mu), unsafe.Offsetof(r.elections)-unsafe.Offsetof(r.mu))
	b.store.PrefetchHead(lines)
	for i := range b.Asks {
		e := &b.Asks[i].Call.Event
		lines.Write(r.pending.chainAddress(&share{copy: e.Copy, sender: e.Sender}))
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
		b.store.Prefetch(lines, b.touches[i].key)
	}
}

// warm loads the rest of what some prefetched keys need into the CPU's cache.
func (r *Replica) warm(touches []touch, applying bool) {
	w := counts.Warmer{Store: r.store, Applying: applying}
	for i := range touches {
		if t := &touches[i]; t.family != nil {
			w.Add(t.family, t.key, &t.fact)
		}
	}
	w.Finish()
}
