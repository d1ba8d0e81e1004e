package inspect

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/explain"
)

// weigh notes what one whole row on the key has against stating the reply of the time that was asked for.
func (s *pastSearch) weigh(row *event.Row, fact feature.Fact, arrived, logged int64) {
	e, f := &row.Event, s.feature
	stamp, _ := e.Stamp()
	switch {
	case arrived == s.at && !stamp.Live:
		s.Evidence.Doubt = explain.Unrecorded
	case arrived == s.at && e.Version < f.Group.Since:
		s.Evidence.Doubt = explain.Redefined
	case s.Evidence.Doubt == "" && arrived <= s.at+explain.CallsOverlap && s.mayHaveLostMember(e):
		s.Evidence.Doubt = explain.Erased
	}
	if fact.Claimed()&f.Bits() == 0 || arrived > s.at+explain.CallsOverlap {
		return
	}
	// A frame is logged once its calls have ended. A restored event has its arrival at the source, and counted here only once it was logged.
	ended := max(arrived, logged)
	// This log doesn't say when the key's shard got a row that had to be delivered to it.
	delivered := row.Flags&event.Forward != 0 && row.Groups>>f.Group.Slot&1 == 0 && s.asked.Wants(&fact, s.start)
	if delivered || ended >= s.at-explain.CallsOverlap {
		s.Evidence.NoteInFlight(fact)
	}
}

// A tombstone has the time of its erasure, and not the time from which this cluster heeded it. One from another cluster may have come
// at any later time. So an erasure casts doubt on all replies whose windows it reaches, also on those that came after it.

// keyWasErased reports that an erasure may have taken events that the window of a query's key rests on.
func (s *pastSearch) keyWasErased(query *event.Event) bool {
	return s.erasures != nil && slices.ContainsFunc(s.erasures.TimesIn(query, s.feature.Group.ByMask), func(at int64) bool {
		return at >= s.start-s.feature.IDMemory
	})
}

// mayHaveLostMember reports an event in the window of a distinct count or a same that lacks its member, if anything was erased after it.
func (s *pastSearch) mayHaveLostMember(e *event.Event) bool {
	f := s.feature
	return f.Kind.Input() == feature.OfMembers && f.Takes(e.Type) && e.Time >= s.start && s.erasures.Newest() >= e.Time &&
		!e.Present().Has(f.Group.Operands[f.Operand].Field)
}
