package amend

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// idsTogether are looked up between two paces.
const idsTogether = 64

// Copies finds every differing copy that a job's base has of each of some ids, in the order of the log. It blocks.
// Of an id with names, the tiers list only those that decided a figure. So it reads the ranges of the tiers that have its names.
func Copies(job fold.Job, some []event.Hash) ([]ids.Found, error) {
	queries := tiers.QueriesFor(some, ids.AllCopies)
	for chunk := range slices.Chunk(queries, idsTogether) {
		if err := cmp.Or(job.Base.IDs.List(chunk), job.Pace()); err != nil {
			return nil, err
		}
	}
	found, byID := make([]ids.Found, len(some)), make(map[event.Hash]*ids.Found, len(some))
	var entries []uint64
	var named []event.Hash
	for i, q := range queries {
		byID[some[i]], entries = &found[i], append(entries, q.Indexes...)
		found[i].HasNames = slices.Contains(q.Indexes, ids.ByKey)
		if found[i].HasNames {
			named = append(named, some[i])
		}
	}
	ranges, err := namedIn(job.Base.IDs, named)
	if err != nil {
		return nil, err
	}
	slices.Sort(entries)
	entries = slices.DeleteFunc(slices.Compact(entries), func(index uint64) bool {
		return index == ids.ByKey || slices.ContainsFunc(ranges, func(r logRange) bool { return r.after < index && index <= r.through })
	})
	pace := host.InSteps(job.Pace)
	take := func(index uint64, rows []byte) error { return cmp.Or(takeCopies(byID, index, rows), pace(rows)) }
	err = job.Log.Read(entries, take)
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = job.Log.Scan(ranges[i].after+1, ranges[i].through, take)
	}
	for i := range found {
		slices.SortStableFunc(found[i].Copies, func(a, b ids.Copy) int { return cmp.Compare(a.Index, b.Index) })
	}
	return found, err
}

type logRange struct{ after, through uint64 }

// namedIn returns the ranges, in order and apart, of the tiers that list any of some ids by name.
func namedIn(set tiers.Set, named []event.Hash) (ranges []logRange, _ error) {
	for i := 0; i < len(set) && len(named) > 0; i++ {
		queries := tiers.QueriesFor(named, ids.AllCopies)
		if err := set[i : i+1].List(queries); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(queries, func(q tiers.Query) bool { return slices.Contains(q.Indexes, ids.ByKey) }) {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && set[i].After <= ranges[last].through { // as a growing tier and its sources do
			ranges[last].through = max(ranges[last].through, set[i].Through)
		} else {
			ranges = append(ranges, logRange{set[i].After, set[i].Through})
		}
	}
	return ranges, nil
}

func takeCopies(byID map[event.Hash]*ids.Found, index uint64, rows []byte) error {
	var row event.Row
	for len(rows) > 0 {
		size, err := row.Decode(rows)
		if err != nil {
			return err
		}
		if found := byID[row.Event.Copy.ID()]; found != nil {
			found.Copies = append(found.Copies, ids.Copy{Row: bytes.Clone(rows[:size]), Index: index})
		}
		rows = rows[size:]
	}
	return nil
}
