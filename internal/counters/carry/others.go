package carry

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
)

const (
	// idsListedTogether are in the order of their hashes, and so share the reading of a page.
	idsListedTogether = 256
	// idsReadTogether are in the order of the log, and so share the reading of an entry.
	idsReadTogether = 512
)

// A repeatedID is one of the stretch's for which the tiers list another entry.
type repeatedID struct {
	ids.Sought
	other   uint64 // such an entry
	arrived int64  // of one of its rows
}

// addOtherCopies finds those of the stretch's ids, also in earlier entries, whose carried copies the snapshot may lack.
// It returns the ids that may have more than the tiers list.
func (s *Stretch) addOtherCopies() (named map[event.Hash]bool, _ error) {
	repeated, err := s.repeatedIDs()
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(repeated, func(a, b repeatedID) int { return cmp.Compare(a.other, b.other) })
	named = map[event.Hash]bool{}
	var sought []ids.Sought
	for some := range slices.Chunk(repeated, idsReadTogether) {
		sought = sought[:0]
		for _, r := range some {
			sought = append(sought, r.Sought)
		}
		found, err := s.IDs.Copies(logOutside{s}, sought)
		if err != nil {
			return nil, err
		}
		for i := range found {
			named[some[i].ID] = found[i].HasNames
			s.addOthers(found[i].Copies, some[i].arrived)
		}
	}
	return named, nil
}

// repeatedIDs reads no entry of the log. Most ids have no other.
func (s *Stretch) repeatedIDs() (repeated []repeatedID, _ error) {
	s.IDs.NoteDemand(len(s.rows)) // or each tier that a late carrying keeps would make it later
	queries, ofQuery := make([]tiers.Query, idsListedTogether), make([][]place, 0, idsListedTogether)
	for rest := s.placesBy(func(c *keyedCopy) event.Hash { return c.id }); len(rest) > 0; ofQuery = ofQuery[:0] {
		for len(rest) > 0 && len(ofQuery) < len(queries) {
			n, q := 1, &queries[len(ofQuery)]
			for n < len(rest) && rest[n].hash == rest[0].hash {
				n++
			}
			*q = tiers.Query{Key: ids.Key(rest[0].hash), Need: ids.AllCopies, Indexes: q.Indexes[:0]}
			ofQuery, rest = append(ofQuery, rest[:n]), rest[n:]
		}
		if err := s.IDs.List(queries[:len(ofQuery)]); err != nil {
			return nil, err
		}
		for i, copies := range ofQuery {
			if at := slices.IndexFunc(queries[i].Indexes, func(index uint64) bool { return !s.has(index) }); at >= 0 { // as ids.ByKey is too
				repeated = append(repeated, s.repeatedID(copies, queries[i].Indexes[at]))
			}
		}
		if err := s.Pace(); err != nil {
			return nil, err
		}
	}
	return repeated, nil
}

func (s *Stretch) repeatedID(copies []place, other uint64) repeatedID {
	names := make([]ids.Names, len(copies))
	var e event.Event
	for i, p := range copies {
		c := &s.copies[p.at]
		_ = e.Decode(s.rows[c.row].Encoded) // it has been decoded before
		names[i] = ids.NamesNear(&e, &c.Change)
	}
	return repeatedID{ids.SoughtNear(copies[0].hash, names...), other, s.rows[s.copies[copies[0].at].row].Arrived}
}

func (s *Stretch) addOthers(copies []ids.Copy, arrived int64) {
	var row event.Row
	for _, c := range copies {
		_, _ = row.Decode(c.Row) // it has been decoded before
		s.add(c.Index, &row, arrived)
	}
}

// logOutside is the log without a stretch's entries.
type logOutside struct{ *Stretch }

func (l logOutside) Read(indexes []uint64, visit func(index uint64, rows []byte) error) error {
	return l.Log.Read(slices.DeleteFunc(indexes, l.has), func(index uint64, rows []byte) error {
		if err := visit(index, rows); err != nil {
			return err
		}
		return l.Pace()
	})
}
