package legacy

import (
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/raft"
)

// Apply counts an entry's rows, unless the core has applied it already, and ends their time as pending.
func (r *Path) Apply(e raft.Entry) (entry.Summary, error) {
	d, oldest := &r.decoded, r.pending.head
	if d.decode(e, r.readingOf(e.Index)); d.err != nil {
		return entry.Summary{}, d.err
	}
	d.locate(&r.pending, r.store)
	d.prefetch(&r.pending, r.store)
	for i := range d.shares {
		r.pending.applied(&d.shares[i], d.index)
	}
	if r.pending.head != oldest {
		r.ordering.movedAt = r.Host.Now()
	}
	for _, key := range d.erased {
		r.store.Examine(key)
	}
	r.warm(d.touches, true)
	for i := range d.touches {
		if t := &d.touches[i]; t.counted() {
			r.store.Apply(t.family, t.key, &t.fact)
		}
	}
	if r.store != nil && d.index > r.Applied {
		r.store.Applied(d.index)
	}
	d.Imported = len(d.shares) > 0 && d.shares[0].imported()
	return d.Summary, nil
}

// A reading is all that decides what an entry's rows mean to a replica.
type reading struct {
	index    uint64
	defs     *feature.Set // nil if the counts don't take the entry
	erasures *event.Erasures
	doubted  *event.Erasures
}

func (r *Path) readingOf(index uint64) reading {
	if r.store == nil || index <= r.Applied {
		return reading{index, nil, r.Erasures, nil}
	}
	return reading{index, r.Defs, r.Erasures, r.eraser.Flagged()}
}

// A decodedEntry is an entry's rows as the counts take them.
type decodedEntry struct {
	reading
	entry.Summary
	shares  []share
	touches []touch
	erased  []*counts.ErasedKey // those of the touches' keys that are doubted
	err     error
}

func (d *decodedEntry) decode(e raft.Entry, as reading) {
	*d = decodedEntry{reading: as, shares: d.shares[:0], touches: d.touches[:0]}
	if e.Change != nil {
		return
	}
	var lines prefetch.List
	lines.ReadBytes(e.Data)
	lines.Issue()
	d.Time, d.err = entry.EachRow(e.Data, d.add)
}

func (d *decodedEntry) add(row *event.Row) error {
	d.shares = append(d.shares, shareOf(row))
	d.Forward = d.Forward || row.Flags&event.Forward != 0
	d.Erased = d.Erased || d.erasures.Fields(&row.Event) != 0
	if d.defs == nil {
		return nil
	}
	first := len(d.touches)
	d.touches = appendTouches(d.touches, d.defs, row.Families, &row.Event)
	if d.erasures != nil {
		correctTouches(d.touches[first:], d.erasures, row.Event)
	}
	if d.doubted != nil {
		d.noteErasedKeys(d.touches[first:], &row.Event)
	}
	return nil
}

func (d *decodedEntry) noteErasedKeys(touches []touch, e *event.Event) {
	for i := range touches {
		if t := &touches[i]; t.counted() {
			if key := erasedKey(d.doubted, d.erasures, t.family, t.key, e); key != nil {
				d.erased = append(d.erased, key)
			}
		}
	}
}

// locate starts loading the first cache lines that applying the entry will miss.
func (d *decodedEntry) locate(pending *pendingRows, store *counts.Store) {
	var lines prefetch.List
	for i := range d.touches {
		store.Locate(&lines, d.touches[i].key)
	}
	for i := range d.shares {
		lines.Write(pending.chainAddress(&d.shares[i]))
	}
	lines.Issue()
}

// prefetch starts loading the lines that come after those of locate.
func (d *decodedEntry) prefetch(pending *pendingRows, store *counts.Store) {
	var lines prefetch.List
	for i := range d.touches {
		store.PrefetchApply(&lines, d.touches[i].key)
	}
	for i := range d.shares {
		pending.prefetchRow(&lines, &d.shares[i])
	}
	if len(d.touches) > 0 {
		store.PrefetchEntry(&lines, len(d.touches))
	}
	lines.Issue()
}
