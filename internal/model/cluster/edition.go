package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// A cluster whose folders all go back to older copies issues its version numbers again, while running clients still have the
// maps that first bore them. So each map is stamped with a digest, and keeps the stamps of those that led to it.

// mostStamps is how far back a map can show what it descends from.
const mostStamps = 32

// forgotten stands for the digest of a map that is older than the stamps reach.
const forgotten = "forgotten"

// An Edition names one map, which its version alone doesn't.
type Edition struct {
	Version uint64 `json:"version"`
	// Digest is that of the latest stamped map up to this one. Release 0.4 stamps none, and keeps the stamps that it finds.
	Digest string `json:"digest,omitempty"`
}

// Stamped returns the map as it is to be logged.
func (m *Map) Stamped() *Map {
	sum, stamped := sha256.Sum256(m.Encode()), *m
	earlier := m.Stamps[max(len(m.Stamps)+1-mostStamps, 0):]
	stamped.Stamps = append(slices.Clip(earlier), Edition{m.Version, hex.EncodeToString(sum[:8])})
	return &stamped
}

// Edition returns the name of this map.
func (m *Map) Edition() Edition { return m.editionAt(m.Version) }

// DescendsFrom reports whether the map is known to be that edition, or to have come from it.
func (m *Map) DescendsFrom(e Edition) bool {
	return e.Version <= m.Version && m.editionAt(e.Version) == e
}

// Disowns reports whether the map is known not to have come from an edition, though it has reached that version.
func (m *Map) Disowns(e Edition) bool {
	then := m.editionAt(e.Version)
	return e.Version <= m.Version && then != e && then.Digest != forgotten
}

func (m *Map) editionAt(version uint64) Edition {
	e := Edition{Version: version}
	for _, stamp := range m.Stamps {
		if stamp.Version <= version {
			e.Digest = stamp.Digest
		}
	}
	if e.Digest == "" && len(m.Stamps) == mostStamps {
		e.Digest = forgotten
	}
	return e
}
