package tiers

import (
	"maps"
	"math"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/model/event"
)

// Without returns the set, retained once, with nothing listed under some names. It writes only those files again that have any. It blocks.
func (s Set) Without(job Job, names map[event.Hash]bool) (made Set, _ error) {
	sorted := slices.SortedFunc(maps.Keys(names), event.Hash.Compare)
	for _, t := range s {
		next, err := t.without(job, sorted, names)
		if err != nil {
			made.Release()
			return nil, err
		}
		made = append(made, next)
	}
	return made, nil
}

func (t *Tier) without(job Job, sorted []event.Hash, names map[event.Hash]bool) (*Tier, error) {
	queries := make([]Query, len(sorted))
	for i, name := range sorted {
		queries[i] = Query{Key: name, Need: ids.AllCopies}
	}
	if err := (Set{t}).List(queries); err != nil {
		return nil, err
	}
	latest, done := Set{t}.Retain()[0], uint64(math.MaxUint64)
	for _, q := range queries {
		part, _ := t.locate(q.Key.Hi)
		if len(q.Indexes) == 0 || part == done {
			continue
		}
		next, err := latest.withPartWithout(job, part, names)
		latest.release()
		if err != nil {
			return nil, err
		}
		latest, done = next, part
	}
	return latest, nil
}

// withPartWithout returns a tier, retained once, that has a new file for one part.
func (t *Tier) withPartWithout(job Job, part uint64, names map[event.Hash]bool) (*Tier, error) {
	written := &Tier{Info: t.Info, layout: t.layout}
	w := t.folder().newWriter(job, written)
	first, last := max(t.start(part), t.from), uint64(math.MaxUint64)
	if part+1 < t.parts {
		last = t.start(part+1) - 1
	}
	one := &Tier{Info: t.Info, layout: t.layout, files: t.files[:part+1]} // so that the cursor ends with the file
	c := newCursor(job, one, first, last)
	defer c.close()
	for c.seek(first); !c.ended && w.err == nil; c.advance() {
		if !names[c.Key] {
			w.add(c.Entry)
		}
	}
	if err := w.finish(c.err); err != nil {
		return nil, err
	}
	next := &Tier{Info: t.Info, layout: t.layout, counts: t.counts, digest: t.digest, files: slices.Clone(t.files), from: t.from}
	next.files[part] = written.files[0]
	next.demand.Store(t.demand.Load())
	return next.retained(), nil
}
