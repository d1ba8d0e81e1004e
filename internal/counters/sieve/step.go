package sieve

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A Step is the rows of some lists, sorted by id. The log's index lacks a step until it is applied, so later sieves are given it.
type Step []placedRow

type placedRow struct {
	id   event.Hash
	list *List
	at   int32
	size int32
}

func (r placedRow) bytes() []byte { return r.list.Rows[r.at:][:r.size] }

// stepOf leaves out the lists that are exempt. The others must be well formed.
func stepOf(lists []List, room int) Step {
	s := make(Step, 0, room)
	for i := range lists {
		for l, at := &lists[i], 0; at < len(l.Rows) && l.Source != Exempt; {
			id, size, _ := event.PeekID(l.Rows[at:])
			s, at = append(s, placedRow{id, l, int32(at), int32(size)}), at+size
		}
	}
	slices.SortFunc(s, func(a, b placedRow) int { return cmp.Compare(a.id.Hi, b.id.Hi) })
	return s
}

// repeated returns the high words of the ids that it may have more than once.
func (s Step) repeated() map[uint64]bool {
	repeated := map[uint64]bool{}
	for i := 1; i < len(s); i++ {
		if s[i].id.Hi == s[i-1].id.Hi {
			repeated[s[i].id.Hi] = true
		}
	}
	return repeated
}

// eachSharedWith visits the rows whose ids another step may have too.
func (s Step) eachSharedWith(other Step, visit func(placedRow)) {
	for len(s) > 0 && len(other) > 0 {
		if s[0].id.Hi > other[0].id.Hi {
			other = other[1:]
			continue
		}
		if s[0].id.Hi == other[0].id.Hi {
			visit(s[0])
		}
		s = s[1:]
	}
}
