package shard

import (
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/shard/consensus"
)

// A reading is all that decides what an entry's rows mean to a replica.
type reading struct {
	index    uint64
	defs     *feature.Set // nil if the counts don't take the entry
	erasures *event.Erasures
	doubted  *event.Erasures
}

func (r *Replica) readingOf(index uint64) reading {
	if r.store == nil || index <= r.applied {
		return reading{index, nil, r.erasures, nil}
	}
	return reading{index, r.defs, r.erasures, r.sweep.doubted}
}

// A decodedEntry is the part of applying an entry that needs no lock.
type decodedEntry struct {
	reading
	logTime int64
	shares  []share
	touches []touch
	erased  []*counts.ErasedKey // those of the touches' keys that are doubted
	forward bool                // a row is marked so
	stained bool                // a row has an erased identifier
	err     error
}

func (d *decodedEntry) decode(entry consensus.Entry, as reading) {
	*d = decodedEntry{reading: as, shares: d.shares[:0], touches: d.touches[:0]}
	if entry.Change != nil {
		return
	}
	var lines prefetch.List
	lines.ReadBytes(entry.Data)
	lines.Issue()
	d.logTime, d.err = eachRow(entry.Data, d.add)
}

func (d *decodedEntry) add(row *event.Row) error {
	d.shares = append(d.shares, shareOf(row))
	d.forward = d.forward || row.Flags&event.Forward != 0
	d.stained = d.stained || d.erasures.Fields(&row.Event) != 0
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

func (d *decodedEntry) imported() bool { return len(d.shares) > 0 && d.shares[0].imported() }

// locate starts loading the first cache lines that applying the entry will miss. It needs no lock.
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
