package snapshot

import (
	"bytes"
	"slices"
)

// memos remembers the unions of the last few shared lists. The requests of a frame on a hot key all get the same
// lists, so only the first of them pays for each entry.
type memos struct {
	slots [4]memo
	next  int
}

type memo struct {
	kept lists // in memory of its own
	union
	fits bool
}

// unionOf returns the union of some lists without a scored event, or nil if that doesn't fit.
func (ms *memos) unionOf(l *lists) *union {
	i := 0
	for i < len(ms.slots) && !ms.slots[i].kept.equal(l) {
		i++
	}
	if i == len(ms.slots) {
		i, ms.next = ms.next, (ms.next+1)%len(ms.slots)
		m := &ms.slots[i]
		m.kept.copy(l)
		m.fits, _ = m.add(&m.kept, nil, 0) // after an error the merge goes through the lists itself, and reports it
	}
	if m := &ms.slots[i]; m.fits {
		return &m.union
	}
	return nil
}

func (l *lists) equal(other *lists) bool {
	return l.family == other.family && l.base == other.base && l.idMemory == other.idMemory &&
		bytes.Equal(l.pending, other.pending) && bytes.Equal(l.recent, other.recent) &&
		slices.EqualFunc(l.behind, other.behind, func(a, b pendingList) bool {
			return a.agrees == b.agrees && bytes.Equal(a.entries, b.entries)
		})
}

func (l *lists) copy(from *lists) {
	l.family, l.base, l.idMemory = from.family, from.base, from.idMemory
	l.pending, l.recent = append(l.pending[:0], from.pending...), append(l.recent[:0], from.recent...)
	l.behind = slices.Grow(l.behind[:0], len(from.behind))[:len(from.behind)]
	for i, list := range from.behind {
		l.behind[i] = pendingList{append(l.behind[i].entries[:0], list.entries...), list.agrees}
	}
}
