package shard

import (
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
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
func (b *Batch) Reset(f *Frame) { b.Frame, b.Asks, b.prepared = f, b.Asks[:0], nil }

// Prepare works out the batch's keys, which needs no lock. Serve does it again if the replica has other definitions.
func (b *Batch) Prepare(defs *feature.Set) {
	b.prepared, b.touches = defs, b.touches[:0]
	for i := range b.Asks {
		ask, first := &b.Asks[i], len(b.touches)
		b.touches = appendTouches(b.touches, defs, ask.Part.Families, &ask.Call.Event)
		ask.touches = b.touches[first:]
	}
}

// warm starts loading keys into the CPU's cache.
func (r *Replica) warm(touches []touch) {
	for i := range touches {
		if touches[i].family != nil {
			r.store.Prefetch(touches[i].key)
		}
	}
}
