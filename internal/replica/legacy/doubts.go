package legacy

import (
	"slices"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

// Until a sweep has rebuilt the views, they are wrong in two ways: a distinct feature still has the erased member, and
// an event dated after the erasure but logged before its tombstone is under its key's former hash. A replica finds out
// for each key that is read whether either applies, and has the coordinator flag only those values.

// read appends the snapshot of one of an event's keys, with a note of what erasures mean for it.
func (r *Path) read(dst []byte, q *counts.Query, sent *event.Event) ([]byte, counts.ReadStatus) {
	start := len(dst)
	if r.eraser.Flagged() != nil && q.Following.Has(q.Key.Hi) && !r.trusted(dst, *q, sent) {
		q.Following = nil
	}
	dst, status := r.store.Read(dst, q)
	if r.Erasures == nil || status != counts.Ready {
		return dst, status
	}
	var note snapshot.Note
	if q.Scored != nil && r.Erasures.Fields(sent) != 0 {
		note.Scrubbed = q.Family.Fact(sent).Counts &^ q.Scored.Counts
	}
	if r.eraser.Flagged() != nil {
		note.Doubtful, status = r.doubtful(q, sent)
	}
	return note.Insert(dst, start), status
}

// trusted reports whether a key may have a tape, which other replicas' answers would rest on without seeing its note.
func (r *Path) trusted(scratch []byte, q counts.Query, sent *event.Event) bool {
	q.Settled = true
	if _, status := r.store.Read(scratch, &q); status != counts.Ready {
		return false
	}
	features, status := r.doubtful(&q, sent)
	return features == 0 && status == counts.Ready
}

func (r *Path) doubtful(q *counts.Query, sent *event.Event) (features uint8, _ counts.ReadStatus) {
	if key := erasedKey(r.eraser.Flagged(), r.Erasures, q.Family, q.Key, sent); key != nil {
		if split, status := r.store.Split(key); split || status != counts.Ready {
			return tally.All(q.Family), status
		}
	}
	return r.store.DoubtfulMembers(q)
}

// erasedKey returns nil unless the key was erased since the views were last rebuilt.
func erasedKey(doubted, all *event.Erasures, family *feature.Family, key event.Hash, sent *event.Event) *counts.ErasedKey {
	if doubted.TimesIn(sent, family.ByMask) == nil {
		return nil
	}
	times := append(all.TimesIn(sent, family.ByMask), 0)
	erased := &counts.ErasedKey{Family: family, Key: key, At: slices.Max(times)}
	for _, at := range times {
		if at != erased.At {
			erased.Former = append(erased.Former, family.KeyAfter(sent, at))
		}
	}
	return erased
}

// followErasures corrects an event's touches for the shard's tombstones.
func (r *Path) followErasures(touches []touch, sent *event.Event) {
	if r.Erasures != nil {
		correctTouches(touches, r.Erasures, *sent)
	}
}

func (r *Path) followErasuresIn(b *Batch) {
	for i := 0; r.Erasures != nil && i < len(b.Asks); i++ {
		r.followErasures(b.Asks[i].touches, &b.Asks[i].Call.Event)
	}
}

func correctTouches(touches []touch, erasures *event.Erasures, e event.Event) {
	e.Erasures = erasures
	erased := erasures.Fields(&e)
	for i := range touches {
		t := &touches[i]
		if t.family == nil {
			continue
		}
		if e.LastErasure(t.family.ByMask) != 0 {
			t.key = t.family.Key(&e)
		}
		t.erased = erased&t.family.ByMask != 0
		if !t.erased && erased&t.family.Needs != 0 {
			scrubbed := e
			erasures.Scrub(&scrubbed)
			t.fact = t.family.Fact(&scrubbed)
		}
	}
}
