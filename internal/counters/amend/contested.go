package amend

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A hit is a row with an identifier that has been erased anew.
type hit struct {
	id event.Hash
	ids.Copy
	// settled says that it has lost all those identifiers, and that its entry has no other copy of it.
	settled bool
}

// contested returns, in order, the ids in some entries that must be judged again. Most need not be: an event that has lost
// its identifier, and has no other copy, is done with once its records are voided. Those it only shows to Notice.
func (j *Job) contested(entries []uint64) (sought []event.Hash, _ error) {
	hits, err := j.hitsIn(entries)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(hits, func(a, b hit) int { return a.id.Compare(b.id) })
	queries := make([]tiers.Query, idsTogether)
	for some := range slices.Chunk(hits, idsTogether) {
		for i, h := range some {
			queries[i] = tiers.Query{Key: ids.Key(h.id), Need: ids.AllCopies, Indexes: queries[i].Indexes[:0]}
		}
		if err := cmp.Or(j.Base.IDs.List(queries[:len(some)]), j.Pace()); err != nil {
			return nil, err
		}
		for i, h := range some {
			if h.settled && !slices.ContainsFunc(queries[i].Indexes, func(index uint64) bool { return index != h.Index }) {
				j.Notice(h.Row)
			} else {
				sought = append(sought, h.id)
			}
		}
	}
	return slices.Compact(sought), nil
}

func (j *Job) hitsIn(entries []uint64) (hits []hit, _ error) {
	var row event.Row
	var entry uint64
	copies, first := map[event.Hash]int{}, 0 // of each id in that entry, and its first hit
	endEntry := func() {
		for i := first; i < len(hits); i++ {
			hits[i].settled = hits[i].settled && copies[hits[i].id] == 1
		}
		first = len(hits)
		clear(copies)
	}
	pace := host.InSteps(j.Pace)
	err := j.Log.Read(entries, func(index uint64, rows []byte) error {
		if err := pace(rows); err != nil {
			return err
		}
		if index != entry {
			endEntry()
		}
		for entry = index; len(rows) > 0; {
			size, err := row.Decode(rows)
			if err != nil {
				return err
			}
			e := &row.Event
			copies[e.Copy.ID()]++
			if j.matters(&row) {
				kept := e.Identifiers &^ j.Rules.Erasures.Fields(e)
				hits = append(hits, hit{e.Copy.ID(), ids.Copy{Row: bytes.Clone(rows[:size]), Index: index}, j.Added.TimesIn(e, kept) == nil})
			}
			rows = rows[size:]
		}
		return nil
	})
	endEntry()
	return hits, err
}
