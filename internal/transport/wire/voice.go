package wire

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// A Voice says which holder of a seat speaks, and the newest incarnation that it knows for each seat.
type Voice struct {
	Seat, Seats uint8
	Known       [cluster.MaxSeats]uint64 // by seat; that of its own seat is the speaker's incarnation
}

// Outdates reports that v knows the other to have been replaced.
func (v Voice) Outdates(other Voice) bool { return v.Known[other.Seat] > other.Known[other.Seat] }

func (v Voice) clashes(other Voice) bool {
	return v.Seat == other.Seat || v.Outdates(other) || other.Outdates(v)
}

// A Majority is the voices of more than half of the seats, of which none outdates another.
type Majority struct {
	voices [cluster.MaxSeats/2 + 1]Voice
	size   int
}

// Voices lists them.
func (m *Majority) Voices() []Voice { return m.voices[:m.size] }

// Find looks for a majority that has the first voice, and as many of the others as it takes.
func (m *Majority) Find(first Voice, others []Voice) bool {
	m.voices[0], m.size = first, 1
	return m.extend(others)
}

func (m *Majority) extend(others []Voice) bool {
	if m.size >= cluster.Majority(int(m.voices[0].Seats)) {
		return true
	}
	for i, v := range others {
		if !slices.ContainsFunc(m.Voices(), v.clashes) {
			m.voices[m.size] = v
			if m.size++; m.extend(others[i+1:]) {
				return true
			}
			m.size--
		}
	}
	return false
}

// HasMajority reports whether any of some voices make one.
func HasMajority(voices []Voice) bool {
	var m Majority
	for i, v := range voices {
		if m.Find(v, voices[i+1:]) {
			return true
		}
	}
	return false
}

// Append appends the voice: seat (1) | seats (1) | each seat's incarnation.
func (v Voice) Append(dst []byte) []byte {
	dst = append(dst, v.Seat, v.Seats)
	for _, incarnation := range v.Known[:v.Seats] {
		dst = binary.AppendUvarint(dst, incarnation)
	}
	return dst
}

// ReadVoice is the inverse of Append.
func ReadVoice(in *codec.Reader) Voice {
	v := Voice{Seat: in.Byte(), Seats: in.Byte()}
	if v.Seat >= v.Seats || v.Seats > cluster.MaxSeats {
		in.Fail()
		return Voice{}
	}
	for seat := range v.Seats {
		v.Known[seat] = in.Uvarint()
	}
	return v
}
