package shard

import (
	"cmp"
	"math/bits"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
)

const (
	markAgainAfter = 300 * time.Millisecond
	drainTimeout   = 30 * time.Second
)

// A marking is what a set of markers depends on. When it changes they are written again at once.
type marking struct {
	incarnations [cluster.MaxSeats]uint32
	vouching     bool
	leader       uint64 // whom they were sent to
}

// writeMarkers drains this replica for the holders that wait for it.
func (r *Replica) writeMarkers() {
	if r.applied < r.state.Index {
		return
	}
	markers := r.markersOwed()
	if markers == nil {
		return
	}
	current, now := marking{r.state.known(), r.serving, r.group.Leader()}, r.Host.Now()
	if r.seating.marking == current && now-r.seating.markingAt < markAgainAfter {
		return
	}
	r.seating.marking, r.seating.markingAt = current, now
	r.whenDrained(true, now+drainTimeout, func() {
		for _, marker := range markers {
			r.propose(marker)
		}
	})
}

func (r *Replica) markersOwed() (markers [][]byte) {
	if r.seat == noSeat {
		return r.handoversOwed()
	}
	if r.state.foundingIsLost() {
		return nil
	}
	bit, ownIncarnation := uint8(1)<<r.seat, r.state.Seats[r.seat].Incarnation
	for i, s := range r.state.Seats {
		draining := i != r.seat && s.Holder != 0 && s.DrainedAt == 0
		owed := s.Founder && s.Marked&bit == 0 || r.serving && s.Vouched&bit == 0
		if draining && owed {
			markers = append(markers, encodeEntry(markerEntry,
				uint64(i), uint64(s.Incarnation), uint64(r.seat), uint64(ownIncarnation), field(r.serving)))
		}
	}
	return markers
}

// handoversOwed returns the markers of a replica that has stopped serving. All that it ever stored is in the log before
// them, so its successor is then as complete as it was.
func (r *Replica) handoversOwed() (markers [][]byte) {
	for i, s := range r.state.Seats {
		if s.Former == r.id && s.DrainedAt == 0 {
			markers = append(markers, encodeEntry(handoverEntry, uint64(i), uint64(s.Incarnation)))
		}
	}
	return markers
}

func isMarker(entry []byte) bool {
	return len(entry) > 0 && (entry[0] == markerEntry || entry[0] == handoverEntry)
}

func (r *Replica) applyHandover(index uint64, body *codec.Reader) {
	if seat, incarnation := body.Uvarint(), body.Uvarint(); r.state.isCurrent(seat, incarnation) {
		s := &r.state.Seats[seat]
		s.DrainedAt = cmp.Or(s.DrainedAt, index)
	}
}

func (r *Replica) applyMarker(index uint64, body *codec.Reader) {
	seat, incarnation := body.Uvarint(), body.Uvarint()
	writer, writerIncarnation, vouched := body.Uvarint(), body.Uvarint(), body.Bool()
	if !r.state.isCurrent(seat, incarnation) || !r.state.isCurrent(writer, writerIncarnation) {
		return
	}
	seats := r.state.Seats
	seats[seat].Marked |= 1 << writer
	if vouched {
		seats[seat].Vouched |= 1 << writer
	}
	r.state.checkDrained(int(seat), index)
}

// foundersAwait reports whether a founder that has yet to drain lacks a seat's marker.
func (s *state) foundersAwait(seat int) bool {
	for i, other := range s.Seats {
		if i != seat && other.Founder && other.DrainedAt == 0 && other.Marked>>seat&1 == 0 {
			return true
		}
	}
	return false
}

// foundingIsLost reports that disks were lost during a resume, so that founders can no longer drain for each other.
func (s *state) foundingIsLost() bool {
	replaced, waived := 0, 0
	for _, seat := range s.Seats {
		if !sameDisk(seat.Holder, seat.keeper()) {
			replaced++
		} else if seat.waived() {
			waived++
		}
	}
	return replaced > 0 && replaced+waived >= cluster.Majority(len(s.Seats))
}

// checkDrained lets a holder serve once a serving majority has drained for it or, for a founder, every other holder has.
func (s *state) checkDrained(seat int, index uint64) {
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
