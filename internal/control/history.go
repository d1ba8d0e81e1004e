package control

import (
	"bytes"
	"encoding/json"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Note is what a cluster must know of a history besides its events. An export carries one, and an import passes it on.
type Note struct {
	feature.Gaps
	Tombstones event.TombstoneList `json:"tombstones,omitempty"`
	Restore    Restore             `json:"restore,omitempty"`
	// BackupAsOf goes with Restore. It is how recent the backup is known to be.
	BackupAsOf int64 `json:"backup_as_of,omitempty"`
}

// A Restore says how far the import of a backup has come.
type Restore string

// Between these two, the cluster may lack rows of the backup.
const (
	RestoreBegun Restore = "begun"
	RestoreWhole Restore = "whole"
)

// Empty reports whether there is nothing to know.
func (n *Note) Empty() bool { return n.Gaps.Empty() && n.Tombstones.Len() == 0 && n.Restore == "" }

// ErrNotYetNoted says that a note must be taken again, until every coordinator has to know of it.
var ErrNotYetNoted = errors.New("the shards are taking in a gap or a change of features, which needs a majority of each, " +
	"and the end of any backfill")

// TakeNote returns the map that has a note's gaps and tombstones, or nil if m has them already, and they are in force.
// If completes isn't zero, the earlier gaps in the windows of that version of the definitions are filled, or accepted as lost.
//
// Only coordinators ask whether a feature is whole. So a gap that holds one back starts a change of the definitions,
// by the end of which replicas refuse every coordinator that hasn't heard of it.
func TakeNote(m *cluster.Map, note Note, completes uint32, now int64) (*cluster.Map, error) {
	defs := m.Features
	if completes != 0 {
		if completes != m.LatestFeatures().Version || defs.Backfilling {
			return nil, refuse("the features were being changed, so the gaps remain; run the command again once that has ended")
		}
		defs = defs.WithoutGaps(now)
	}
	switch defs = defs.WithGaps(note.Gaps, now); note.Restore {
	case RestoreBegun:
		defs.Unrestored, defs.UnrestoredAsOf = max(defs.Unrestored, note.End()), max(defs.UnrestoredAsOf, note.BackupAsOf)
	case RestoreWhole:
		if note.BackupAsOf >= defs.UnrestoredAsOf {
			defs.Unrestored, defs.UnrestoredAsOf = 0, 0
		}
	}
	holdsBack := defs.ReachesInto(note.Gaps, now)
	next, err := Erase(m, note.Tombstones)
	switch {
	case err != nil:
		return nil, err
	case m.Upcoming != nil, holdsBack && defs.Backfilling: // the first was made of the definitions as they are
		return nil, ErrNotYetNoted
	case sameDefinitions(defs, m.Features.WithGaps(feature.Gaps{}, now)):
		return next, nil
	case next == nil:
		next = m.Next()
	}
	if next.Features = defs; holdsBack && defs.WaitsLongerThan(m.Features) {
		next.Upcoming = defs.Fencing()
	}
	return next, nil
}

func sameDefinitions(a, b *feature.Set) bool {
	first, _ := json.Marshal(a) // definitions always encode
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
