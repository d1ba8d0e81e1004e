package shard

import (
	"encoding/json"
	"fmt"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/shard/consensus"
)

const stateFormat = 1

// state is what the log says besides events. It is a function of the applied entries, and is saved with the log.
type state struct {
	Format int `json:"format"`
	// Index is the last entry that changed the state. It is ahead of the applied index only after a rebase.
	Index uint64 `json:"index"`
	// Time is the latest wall clock that a majority confirmed. Expiry follows it.
	Time int64 `json:"-"`

	Seats        []Seat `json:"seats"`
	Incarnations uint32 `json:"incarnations"` // the newest of any seat
	MapVersion   uint64 `json:"map_version"`  // a leader with an older map leaves the seats alone

	// Document holds the feature definitions, or on the control shard the cluster map.
	Document        json.RawMessage `json:"document,omitempty"`
	DocumentVersion uint64          `json:"document_version"`

	Delivery delivery `json:"delivery"`
	Backfill backfill `json:"backfill,omitzero"`

	Tombstones tombstones `json:"tombstones,omitzero"`
}

// A Seat passes from one replica to the next in four steps: learner, holder, drained, voter.
type Seat struct {
	Learner uint64 `json:"learner,omitempty"`
	Holder  uint64 `json:"holder,omitempty"`
	Voter   uint64 `json:"voter,omitempty"`

	Incarnation uint32 `json:"incarnation"`
	// Founder says that the holder came with a founding entry, so that markers from all other holders drain it.
	Founder bool `json:"founder,omitempty"`
	// Marked has a bit for each seat that has drained for this incarnation, and Vouched for each that was serving then.
	Marked  uint8 `json:"marked,omitempty"`
	Vouched uint8 `json:"vouched,omitempty"`
	// DrainedAt is the entry from which the holder may serve, or zero.
	DrainedAt uint64 `json:"drained_at,omitempty"`
}

func (s *state) encode() []byte {
	s.Format = stateFormat
	encoded, _ := json.Marshal(s) // Document was checked when it was applied, and nothing else can fail
	return encoded
}

func decodeState(encoded []byte, logTime int64) (state, error) {
	s := state{Format: stateFormat, Time: logTime}
	if len(encoded) == 0 {
		return s, nil
	}
	if err := json.Unmarshal(encoded, &s); err != nil || len(s.Seats) > cluster.MaxSeats {
		return s, fmt.Errorf("%w: the shard's state doesn't decode", vfs.ErrDamaged)
	}
	if s.Format != stateFormat {
		return s, fmt.Errorf("the shard's state has format %d, and this version reads %d", s.Format, stateFormat)
	}
	return s, nil
}

func (s *state) members() (m consensus.Members) {
	for _, seat := range s.Seats {
		if seat.Voter != 0 {
			m.Voters = append(m.Voters, seat.Voter)
		}
		if seat.Learner != 0 {
			m.Learners = append(m.Learners, seat.Learner)
		}
	}
	return m
}

func (s *state) noVacancy() bool { return len(s.members().Voters) == len(s.Seats) }

// known returns each seat's newest incarnation.
func (s *state) known() (known [cluster.MaxSeats]uint32) {
	for i, seat := range s.Seats {
		known[i] = seat.Incarnation
	}
	return known
}

// isCurrent reports whether a seat that an entry names exists, and is still in that incarnation.
func (s *state) isCurrent(seat, incarnation uint64) bool {
	return seat < uint64(len(s.Seats)) && uint64(s.Seats[seat].Incarnation) == incarnation
}

func (s *state) allDrained() bool {
	for _, seat := range s.Seats {
		if seat.DrainedAt == 0 {
			return false
		}
	}
	return len(s.Seats) > 0
}

// servedBy reports whether a node holds a seat, and has drained.
func (s *state) servedBy(seat int, node cluster.NodeID) bool {
	return seat < len(s.Seats) && nodeOf(s.Seats[seat].Holder) == node && s.Seats[seat].DrainedAt != 0
}
