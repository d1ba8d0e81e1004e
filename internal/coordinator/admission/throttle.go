package admission

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// rationLasts is how long a caller heeds a ration that no answer has renewed or lifted.
const rationLasts = 500 * time.Millisecond

// A Throttle has a relaying caller keep to the rations of one node. Its zero value is ready.
type Throttle struct{ rations []heeded }

type heeded struct {
	Ration
	kind   Kind
	toldAt time.Duration
	credit int // a call may leave once this is a WholeShare
}

// IsOn reports whether the node rations any calls. Otherwise only Note need be called.
func (t *Throttle) IsOn() bool { return len(t.rations) > 0 }

// Note takes the ration that came with the answer to a call.
func (t *Throttle) Note(kind Kind, r Ration, now time.Duration) {
	i := slices.IndexFunc(t.rations, func(h heeded) bool { return h.kind == kind && h.Shard == r.Shard })
	if i < 0 {
		i, t.rations = len(t.rations), append(t.rations, heeded{kind: kind, credit: WholeShare / 2})
	}
	t.rations[i].Ration, t.rations[i].toldAt = r, now
}

// Lift ends the rations of a kind on a call's shards, after that call's answer has come with none.
func (t *Throttle) Lift(kind Kind, needs func(cluster.ShardID) bool) {
	t.rations = slices.DeleteFunc(t.rations, func(h heeded) bool { return h.kind == kind && needs(h.Shard) })
}

// least returns the least ration among a call's shards, or nil if they have none.
func (t *Throttle) least(kind Kind, needs func(cluster.ShardID) bool, now time.Duration) (least *heeded) {
	t.rations = slices.DeleteFunc(t.rations, func(h heeded) bool { return now-h.toldAt > rationLasts })
	for i := range t.rations {
		if h := &t.rations[i]; h.kind == kind && needs(h.Shard) && (least == nil || h.Share < least.Share) {
			least = h
		}
	}
	return least
}

// Rations reports whether the node wants fewer calls like one.
func (t *Throttle) Rations(kind Kind, needs func(cluster.ShardID) bool, now time.Duration) bool {
	return t.least(kind, needs, now) != nil
}

// Refuses reports whether a call is beyond its ration, and otherwise counts it as sent.
func (t *Throttle) Refuses(kind Kind, needs func(cluster.ShardID) bool, now time.Duration) bool {
	h := t.least(kind, needs, now)
	return h != nil && !takeTurn(&h.credit, int(h.Share))
}

// takeTurn lets a share of the calls pass, evenly spread.
func takeTurn(credit *int, share int) bool {
	if *credit += share; *credit < WholeShare {
		return false
	}
	*credit -= WholeShare
	return true
}
