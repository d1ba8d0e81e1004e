package membership

import (
	"cmp"
	"math/bits"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/trust"
)

// Apply applies an entry that changes the members, or is of the kind entry.Seat, Marker, Handover, Shortfall or Founding.
func (m *Member) Apply(e raft.Entry) {
	s, body := &m.self, codec.NewReader(e.Data)
	if e.Change != nil {
		if s.state.applyChange(*e.Change, &body) && e.Index > s.foundingAt {
			s.Raft.ApplyChange(*e.Change)
		}
		return
	}
	switch body.Byte() {
	case entry.Seat:
		s.state.applySeat(&body)
	case entry.Marker:
		s.state.applyMarker(e.Index, &body)
	case entry.Handover:
		s.state.applyHandover(e.Index, &body)
	case entry.Shortfall:
		if s.state.applyShortfall(e.Index, &body) && s.serving {
			s.Log.Warn("a node that has returned shows that the shard resumed from older copies of its disks")
		}
	case entry.Founding:
		s.state.applyFounding(e.Index, e.Term, &body)
		s.noteResume(e)
		m.resume.foundingApplied(e.Index)
	}
}

func (s *State) applyChange(change raft.Change, note *codec.Reader) (valid bool) {
	seat, mapVersion := note.Uvarint(), note.Uvarint()
	if seat >= uint64(len(s.Seats)) {
		return false
	}
	s.MapVersion = max(s.MapVersion, mapVersion)
	switch own := &s.Seats[seat]; {
	case change.Kind == raft.AddLearner:
		own.Learner = change.ID
	case change.Kind == raft.Promote:
		own.Learner, own.Voter, own.Retiring = 0, change.ID, own.Voter
		if own.Holder == change.ID { // it was seen to serve
			own.Reached.Index = own.DrainedAt
		}
	case own.Learner == change.ID:
		own.Learner = 0
	case own.Retiring == change.ID:
		own.Retiring = 0
	default:
		own.Voter = 0
	}
	return true
}

func (s *State) applySeat(body *codec.Reader) {
	seat, id := body.Uvarint(), body.Uvarint()
	if seat >= uint64(len(s.Seats)) {
		return
	}
	own := &s.Seats[seat]
	if own.Learner != id && own.Voter != id || own.Holder == id {
		return
	}
	if own.DrainedAt != 0 {
		own.Former, own.FormerReached = own.Holder, own.Reached
	}
	s.Incarnations++
	*own = Seat{
		Learner: own.Learner, Holder: id, Voter: own.Voter, Former: own.Former, Retiring: own.Retiring, Incarnation: s.Incarnations,
		Waived: own.waived(), FormerReached: own.FormerReached,
	}
	if body.Len() > 0 { // as since release 0.5
		own.Reached.Index = body.Uvarint()
	}
}

func (s *State) applyHandover(index uint64, body *codec.Reader) {
	if seat, incarnation := body.Uvarint(), body.Uvarint(); s.IsCurrent(seat, incarnation) {
		own := &s.Seats[seat]
		own.DrainedAt = cmp.Or(own.DrainedAt, index)
	}
}

func (s *State) applyMarker(index uint64, body *codec.Reader) {
	seat, incarnation := body.Uvarint(), body.Uvarint()
	writer, writerIncarnation, vouched := body.Uvarint(), body.Uvarint(), body.Bool()
	if !s.IsCurrent(seat, incarnation) || !s.IsCurrent(writer, writerIncarnation) {
		return
	}
	seats := s.Seats
	seats[seat].Marked |= 1 << writer
	if vouched {
		seats[seat].Vouched |= 1 << writer
	}
	s.checkDrained(int(seat), index)
}

func (s *State) applyFounding(index, term uint64, body *codec.Reader) {
	first, before := body.Uvarint(), s.Seats
	s.Incarnations += first & jumpMask
	if first&clockBit != 0 {
		s.Incarnations = max(s.Incarnations, term)
	}
	s.Seats = nil
	for body.Len() > 0 && len(s.Seats) < cluster.MaxSeats {
		id := body.Uvarint()
		s.Incarnations++
		s.Seats = append(s.Seats, Seat{Holder: id, Voter: id, Incarnation: s.Incarnations, Founder: id != 0, Reached: Progress{Term: term}})
		if first&riskBit != 0 && id != 0 {
			s.Risk = id // it is random, and new
		}
	}
	for seat := range s.Seats {
		own := &s.Seats[seat]
		own.Former, own.Marked = trust.Tag(own.Holder), uint8(first>>drainedShift)&^(1<<seat)
		switch { // a lost seat stays so until its founder has drained
		case first>>lostShift>>seat&1 == 0 || seat >= len(before):
		case first&jumpMask != 0:
			own.Waived = true
		default:
			own.Former, own.FormerReached, own.Waived = before[seat].keeper(), before[seat].FormerReached, before[seat].waived()
		}
		s.checkDrained(seat, index)
	}
}

// checkDrained lets a holder serve once a serving majority has drained for it or, for a founder, every other holder has.
func (s *State) checkDrained(seat int, index uint64) {
	var others uint8
	for i, other := range s.Seats {
		if i != seat && other.Holder != 0 {
			others |= 1 << i
		}
	}
	own := &s.Seats[seat]
	vouchedFor := bits.OnesCount8(own.Vouched) >= cluster.Majority(len(s.Seats))
	founded := own.Founder && others&^own.Marked == 0
	if own.Holder != 0 && own.DrainedAt == 0 && (vouchedFor || founded) {
		own.DrainedAt = index
	}
}
