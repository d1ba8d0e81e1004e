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

// resume makes the control shard go on after it has lost maps, with every tombstone that its log or the node's map has.
func (r *Rollout) resume(m *cluster.Map, now int64) {
	next, logged := r.resumed(m, now), r.Tombstones.Sequence()
	next.SetTombstones(logged.Union(m.Tombstones.List(0, m.Tombstones.Len()), mostRegained))
	next = next.Stamped()
	r.publish(entry.Renewal, next.Version, mapDocument(next, next.Encode(), logged))
}

// Outbid has the control shard's leader go on from a later version than a lost map's.
func (r *Rollout) Outbid(lost *cluster.Map) { r.lostMap = lost }

// mustOutbid is also true if the node has taken a lost map, as it does while the control shard has no leader.
func (r *Rollout) mustOutbid(m *cluster.Map) bool {
	if m.Version <= r.document.Version && r.lostMap == nil {
		return false
	}
	logged, err := cluster.DecodeMap(r.document.JSON)
	if err != nil || m.Version > logged.Version {
		return err == nil && m.IsLostTo(logged)
	}
	if hasOutbid(logged, r.lostMap) {
		r.lostMap = nil
	}
	return r.lostMap != nil
}

// hasOutbid reports that a lost map's nodes will take the logged one, which has all of them that it can have.
func hasOutbid(logged, lost *cluster.Map) bool {
	if !logged.HasLostJoinsOf(lost) {
		return logged.Version >= lost.Version
	}
	return logged.Resumed > lost.Resumed && len(logged.WithJoinersOf(lost).Nodes) == len(logged.Nodes)
}

// resumed keeps the nodes that joined under a lost map, so that they can hand their events back.
func (r *Rollout) resumed(m *cluster.Map, now int64) *cluster.Map {
	from := r.resumesFrom(m).WithJoinersOf(m)
	if r.lostMap != nil {
		from = from.WithJoinersOf(r.lostMap)
	}
	if state := r.member.State(); state.Risk != 0 && !state.Shortfall.Open {
		return from.Resume(now)
	}
	return from.ResumeUnasked(now)
}

// resumesFrom returns the node's map, unless that is of a lost history and the log has confirmed other changes since.
func (r *Rollout) resumesFrom(m *cluster.Map) *cluster.Map {
	if state := r.member.State(); state.Risk != 0 && !state.WentOnShort(r.document.Version) {
		return m
	}
	logged, err := cluster.DecodeMap(r.document.JSON)
	if err != nil || m.DescendsFrom(logged.Edition()) {
		return m
	}
	logged.Version, logged.Active = m.Version, max(logged.Active, m.Active) // nodes have acted on both
	return logged
}
