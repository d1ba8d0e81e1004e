package cluster

import (
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
)

// Applied orders feature files across the histories of a cluster. Versions do that across an accepted risk, whatever the clocks say.
// Only times do it across a return to older copies.
type Applied struct {
	At      int64  `json:"at_ms"`
	Version uint32 `json:"version"` // of the definitions
}

// After reports whether a is surely the later one.
func (a Applied) After(b Applied) bool { return a.At > b.At && a.Version >= b.Version }

// NoteApplied is for a map that isn't shared yet.
func (m *Map) NoteApplied(now int64) {
	m.Applied = Applied{max(now, m.Applied.At+1), m.LatestFeatures().Version}
}

// An UndoneChange has the definitions that a file gave a cluster, under maps that its control shard has lost.
type UndoneChange struct {
	ClusterID string       `json:"cluster_id"`
	Applied   Applied      `json:"applied"`
	Features  *feature.Set `json:"features"`
}

// UndoneIn returns the change that another map lacks, or nil. Release 0.4 dates no change, so its maps prove nothing.
func (m *Map) UndoneIn(other *Map) *UndoneChange {
	if change := (&UndoneChange{m.ID, m.Applied, m.LatestFeatures()}); m.Active >= version.Second && other.Lacks(change) {
		return change
	}
	return nil
}

// Lacks reports that a change is later than any that the map has dealt with. It is false for nil.
func (m *Map) Lacks(change *UndoneChange) bool {
	return change != nil && change.Features != nil && change.ClusterID == m.ID && change.Applied.After(m.Applied) && m.Active >= version.Second
}
