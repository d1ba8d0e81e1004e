package control

import (
	"bytes"
	"encoding/json"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Note is what a cluster must know of a history besides its events. An export carries one, and an import passes it on.
type Note struct {
	feature.Gaps
	Tombstones event.TombstoneList `json:"tombstones,omitempty"`
}

// Empty reports whether there is nothing to know.
func (n *Note) Empty() bool { return n.Gaps.Empty() && n.Tombstones.Len() == 0 }

// TakeNote returns the map that has a note's gaps and tombstones, or nil if m has them already.
// If completes isn't zero, the earlier gaps in the windows of that version of the definitions are filled, or accepted as lost.
//
// The definitions keep their version, since shards count as before: only coordinators ask whether a feature is whole.
func TakeNote(m *cluster.Map, note Note, completes uint32, now int64) (*cluster.Map, error) {
	defs := m.Features
	if completes != 0 {
		if completes != m.LatestFeatures().Version || defs.Backfilling {
			return nil, refuse("the features were being changed, so the gaps remain; run the command again once that has ended")
		}
		defs = defs.WithoutGaps(now)
	}
	defs = defs.WithGaps(note.Gaps, now)
	next, err := Erase(m, note.Tombstones)
	switch {
	case err != nil:
		return nil, err
	case m.Upcoming != nil: // it was made of the definitions as they are
		return nil, ErrRollingOut
	case sameDefinitions(defs, m.Features.WithGaps(feature.Gaps{}, now)):
		return next, nil
	case next == nil:
		next = m.Next()
	}
	next.Features = defs
	return next, nil
}

func sameDefinitions(a, b *feature.Set) bool {
	first, _ := json.Marshal(a) // definitions always encode
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
