package inspect

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/explain"
)

// callsOverlap is how far apart two calls may be dated, and still have met on a replica. A call takes a new as_of within 4 s,
// and the clocks of two callers may differ by 6 s.
const callsOverlap = 10 * feature.Second

// weigh notes what one whole row on the key has against stating the reply of the time that was asked for.
func (s *pastSearch) weigh(row *event.Row, fact feature.Fact, arrived, logged int64) {
	e, f := &row.Event, s.feature
	stamp, _ := e.Stamp()
	switch {
	case arrived == s.at && !stamp.Live:
		s.Evidence.Doubt = explain.Unrecorded
	case arrived == s.at && e.Version < f.Group.Since:
		s.Evidence.Doubt = explain.Redefined
	case s.Evidence.Doubt == "" && arrived <= s.at+callsOverlap && s.mayHaveLostMember(e):
		s.Evidence.Doubt = explain.Erased
	}
	if fact.Claimed()&f.Bits() == 0 || arrived > s.at+callsOverlap {
		return
	}
	ended := arrived
	if stamp.Live { // a frame is logged once its calls have ended
		ended = max(arrived, logged)
	}
	// This log doesn't say when the key's shard got a row that had to be delivered to it.
	delivered := row.Flags&event.Forward != 0 && row.Groups>>f.Group.Slot&1 == 0 && s.asked.Wants(&fact, s.start)
	if delivered || ended >= s.at-callsOverlap {
		s.Evidence.NoteInFlight(fact)
	}
}

// mayHaveLostMember reports an event in the window of a distinct count or a same that lacks its member, if anything has been erased since.
func (s *pastSearch) mayHaveLostMember(e *event.Event) bool {
	f := s.feature
	return f.Kind.Input() == feature.OfMembers && f.Takes(e.Type) && e.Time >= s.start && s.erasures.Newest() >= s.at &&
		!e.Present().Has(f.Group.Operands[f.Operand].Field)
}
