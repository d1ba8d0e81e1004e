package rollout

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
)

// The control shard's tombstones only ever grow, and each is in its log once: in the entry of the first map that has it.

// withTombstones comes first in the document of a map that has any, where JSON has a brace. Then:
//
//	a place that the log has reached | the tombstones from there to the map's, as bytes | the JSON
const withTombstones = 1

// mostRegained is how many tombstones the log can take from the node's map after an accepted risk. Shards ask for any others.
const mostRegained = 48 * event.BatchTombstones

// Tombstones are those in a replica's state.
type Tombstones interface {
	Sequence() event.Sequence
	Set(event.Sequence)
}

// MapEntry returns the entry that makes a map, which has this JSON, the next.
func (r *Rollout) MapEntry(m *cluster.Map, encoded []byte) []byte {
	return append(entry.Encode(entry.Document, m.Version), mapDocument(m, encoded, r.Tombstones.Sequence())...)
}

func mapDocument(m *cluster.Map, encoded []byte, logged event.Sequence) []byte {
	if m.Erased.Count == 0 {
		return encoded
	}
	from := m.Erased
	if m.HasTombstones() && m.Tombstones.Reaches(logged.Place()) {
		from = logged.Place()
	}
	return append(codec.AppendBytes(from.Append([]byte{withTombstones}), []byte(m.Tombstones.List(from.Count, m.Erased.Count))), encoded...)
}

// splitDocument returns a document's JSON and the log's tombstones after it. The JSON is nil unless those go on from the logged ones.
func splitDocument(document []byte, logged event.Sequence) ([]byte, event.Sequence) {
	in := codec.NewReader(document)
	if in.Byte() != withTombstones {
		return document, logged
	}
	from, added := event.ReadPlace(&in), in.Bytes()
	next := logged.First(from.Count).With(added)
	if !logged.Reaches(from) || !next.Reaches(logged.Place()) {
		return nil, logged
	}
	return in.Rest(), next
}
