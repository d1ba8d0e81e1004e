package explain

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// The log keeps events, and not the values that were served. It shows what a reply had only if that can't have depended on timing,
// and nothing that the reply rested on has changed since.

// CallsOverlap is how far apart two calls may be dated, and still have met on a replica. A call takes a new as_of within 4 s,
// and the clocks of two callers may differ by 6 s.
const CallsOverlap = 10 * feature.Second

// A Doubt is a reason why a reply may have had another value than the log now gives.
type Doubt string

// The doubts.
const (
	// Overlap says that another copy on the key may have been on its way while the reply was made.
	Overlap Doubt = "overlap"
	// Redefined says that the feature was added, changed or regrouped after the event.
	Redefined Doubt = "redefined"
	// Erased says that an erasure may since have taken some of the key's events, or a member from a distinct count or a same.
	Erased Doubt = "erased"
	// Unrecorded says that the log doesn't show the event's own call. It was imported, restored or moved, or is from before release 0.5.
	// A node of 0.5 can't tell, and neither can a cluster that may lack events.
	Unrecorded Doubt = "unrecorded"
)

// Scored is the one event that arrived at the time that was asked for.
type Scored struct {
	ID string `json:"id"`
	// Recounted is its reply by today's rule, had each event been counted at the moment of its arrival.
	Recounted *int64 `json:"recounted"`
	Doubt     Doubt  `json:"doubt,omitempty"`
}

// A Reply is the value that was served for one event. It differs from a read's with exclude_current, or if the event is dated before the window.
type Reply struct {
	ID    string `json:"id"`
	Value *int64 `json:"value"`
}

// Evidence is what one shard's log has against stating a reply.
type Evidence struct {
	Doubt Doubt `json:",omitempty"`
	// InFlight has up to two different copies that may have been on their way then. The scored event may be one of them.
	InFlight []feature.Fact `json:",omitempty"`
}

// NoteInFlight adds a copy to InFlight, unless that has enough.
func (e *Evidence) NoteInFlight(fact feature.Fact) {
	if len(e.InFlight) < 2 && !slices.Contains(e.InFlight, fact) {
		e.InFlight = append(e.InFlight, fact)
	}
}

// Repeats reports whether another copy has the same id, time and revision, and asks the same features to count it or not.
// For a feature that compares members, it must also have the same one.
func (c *Copy) Repeats(other *feature.Fact, in *feature.Feature) bool {
	return c.ID == other.ID && c.Time == other.Time && c.Revision == other.Revision && c.Counts == other.Counts && c.Withdraws == other.Withdraws &&
		(in.Kind != feature.Same || c.Member(in) == other.Member(in))
}

// scored returns nil unless the current copies are of one event. Those of one millisecond have no order.
func (g *Figure) scored(current, copies []Copy, shards []Past) *Scored {
	if len(current) == 0 || slices.ContainsFunc(current, func(c Copy) bool { return !c.Repeats(&current[0].Fact, g.Feature) }) {
		return nil
	}
	own := current[0]
	doubt := doubtOf(own.Fact, shards)
	if doubt == "" && g.hasLateCarriedCopy(copies) {
		doubt = Overlap
	}
	if resets := g.Feature.Resets; resets != nil { // the event clears itself whichever of its copies is a reset
		own.Counts |= 1 << resets.Bit
	}
	reply := Figure{Feature: g.Feature, AsOf: g.AsOf, current: &own}
	if g.Feature.Kind == feature.Same {
		reply.Compared = own.Member(g.Feature)
	}
	events, _, _ := reply.unclearedEvents(copies)
	return &Scored{ID: own.Text, Recounted: reply.valueOf(events), Doubt: doubt}
}

// hasLateCarriedCopy reports an event that the logs have only as carried copies, none of which they had by the figure's time.
// A restore or an import has brought it. A shard can't tell that alone, since the original may be on another.
func (g *Figure) hasLateCarriedCopy(copies []Copy) bool {
	late := map[event.Hash]bool{}
	for _, c := range copies {
		if isCarried(c.Text) {
			late[c.ID] = true
		}
	}
	for _, c := range copies {
		if !isCarried(c.Text) || c.LoggedAt.UnixMilli() < g.AsOf-CallsOverlap {
			delete(late, c.ID)
		}
	}
	return len(late) > 0
}

// doubtOf names an overlap only if there is no other doubt, since those say more about the recounted value.
func doubtOf(own feature.Fact, shards []Past) Doubt {
	var stated, overlap Doubt
	for _, past := range shards {
		if past.Evidence == nil {
			return Unrecorded
		}
		stated = cmp.Or(stated, past.Evidence.Doubt)
		if slices.ContainsFunc(past.Evidence.InFlight, func(other feature.Fact) bool { return other != own }) {
			overlap = Overlap
		}
	}
	return cmp.Or(stated, overlap)
}

// reply returns nil unless there is a scored event without a doubt.
func (s *Scored) reply() *Reply {
	if s == nil || s.Doubt != "" {
		return nil
	}
	return &Reply{ID: s.ID, Value: s.Recounted}
}
