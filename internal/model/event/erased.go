package event

import "example.com/velocity/internal/platform/siphashes"

// Has reports whether any of an event's identifiers has been erased from its field.
func (x *Erasures) Has(e *Event) bool {
	search := erasedSearch{erasures: x}
	search.add(e)
	return search.finish()
}

// HasAnyOf is Has for some rows.
func (x *Erasures) HasAnyOf(rows []Row) bool {
	search := erasedSearch{erasures: x}
	for i := range rows {
		search.add(&rows[i].Event)
	}
	return search.finish()
}

// HasAnyIn is Has for an encoded sequence of rows. It reports true if a row is malformed.
func (x *Erasures) HasAnyIn(rows []byte) bool {
	search := erasedSearch{erasures: x}
	var row Row
	for len(rows) > 0 && !search.found {
		size, err := row.Decode(rows)
		if err != nil {
			return true
		}
		search.add(&row.Event)
		rows = rows[size:]
	}
	return search.finish()
}

// EncodedIdentifiers returns the hashes of all an event's identifiers, as Marker.EachMark takes them.
func (e *Event) EncodedIdentifiers() []byte { return e.raw[e.identifiersAt:e.integersAt] }

// An erasedSearch seeks identifiers among the tombstones. It gathers a batch at a time, whose marks cost little more than one.
type erasedSearch struct {
	erasures    *Erasures
	identifiers siphashes.Messages
	fields      [siphashes.Batch]uint8
	count       int
	found       bool
}

func (s *erasedSearch) add(e *Event) {
	for m, encoded := e.Identifiers, e.EncodedIdentifiers(); m != 0; {
		copied := copy(s.identifiers[s.count*HashSize:], encoded)
		encoded = encoded[copied:]
		for ; copied > 0; copied, m = copied-HashSize, m&(m-1) {
			s.fields[s.count], s.count = m.first(), s.count+1
		}
		if s.count == siphashes.Batch {
			s.finish()
		}
	}
}

// finish seeks the identifiers that have gathered, and reports whether any so far has been erased.
func (s *erasedSearch) finish() (found bool) {
	x, fields := s.erasures, s.fields[:s.count]
	var sums siphashes.Sums
	siphashes.Sum(x.marker.key[0], x.marker.key[1], &s.identifiers, s.count, &sums)
	filter := *x.sequence.index.filter.Load()
	var words [siphashes.Batch]struct{ everywhere, inField uint64 }
	for i, field := range fields { // a loop of loads alone, so that their cache misses overlap
		lo := uint32(sums.Second[i])
		words[i].everywhere, words[i].inField = filter.wordOf(lo).Load(), filter.wordOf(lo+x.offsets[field].Lo).Load()
	}
	for i, field := range fields {
		mark := sipResult(sums.First[i], sums.Second[i])
		if hasBitsOf(words[i].everywhere, mark.Lo) || hasBitsOf(words[i].inField, mark.Plus(x.offsets[field]).Lo) {
			s.found = s.found || x.TimesOfMark(field, mark) != nil
		}
	}
	s.count = 0
	return s.found
}
