package snapshot

import (
	"slices"

	"example.com/velocity/internal/feature"
)

// A Note says what erasures mean for a snapshot. Few have one, so it is a prefix that starts with a byte that no snapshot does:
//
//	0 (1) | doubtful (1) | scrubbed (1)
type Note struct {
	Doubtful uint8 // the features whose totals may be wrong until the key has been recounted
	Scrubbed uint8 // the features that don't count the scored event, since it has lost its member
}

const noteSize = 3

// Insert puts the note before the snapshot that starts at dst[at], unless it says nothing.
func (n Note) Insert(dst []byte, at int) []byte {
	if n == (Note{}) {
		return dst
	}
	return slices.Insert(dst, at, 0, n.Doubtful, n.Scrubbed)
}

// takeNotes moves the replies' notes to m.note, and returns the scored event as they have it.
func (m *Merger) takeNotes(replies []Reply, scored *feature.Fact) *feature.Fact {
	m.note = Note{}
	for i := range replies {
		if data := replies[i].Data; len(data) >= noteSize && data[0] == 0 {
			m.note = Note{m.note.Doubtful | data[1], m.note.Scrubbed | data[2]}
			replies[i].Data = data[noteSize:]
		}
	}
	if scored == nil || m.note.Scrubbed == 0 {
		return scored
	}
	m.scrubbed = *scored
	m.scrubbed.Counts &^= m.note.Scrubbed
	return &m.scrubbed
}
