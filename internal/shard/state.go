package shard

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/shard/consensus"
)

// Each stateFormat only added fields, so earlier ones are read as well.
const stateFormat = 3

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
	// Former is the last holder that drained before this one. If it still runs, its marker alone drains the seat.
	// A founding that trusted the holder's disk names that instead.
	Former uint64 `json:"former,omitempty"`
	// Retiring is a voter whose successor has been made one, and which is removed next.
	Retiring uint64 `json:"retiring,omitempty"`

	Incarnation uint32 `json:"incarnation"`
	// Founder says that the holder came with a founding entry, so that markers from all other holders drain it.
	Founder bool `json:"founder,omitempty"`
	// Waived says that an operator accepted the loss of the seat's disk.
	Waived bool `json:"waived,omitempty"`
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
	if s.Format > stateFormat {
		return s, fmt.Errorf("the shard's state has format %d, and this version reads up to %d", s.Format, stateFormat)
	}
	return s, nil
}

func (s *state) members() (m consensus.Members) {
	for _, seat := range s.Seats {
		if seat.Voter != 0 {
			m.Voters = append(m.Voters, seat.Voter)
		}
		if seat.Retiring != 0 {
			m.Voters = append(m.Voters, seat.Retiring)
		}
		if seat.Learner != 0 {
			m.Learners = append(m.Learners, seat.Learner)
		}
	}
	return m
}

func (s *state) votes(id uint64) bool {
	return slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.Voter == id || seat.Retiring == id })
}

func (s *state) noVacancy() bool {
	return !slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.Voter == 0 })
}

// settled reports that a seat's holder has drained, and is its only voter.
func (s *Seat) settled() bool { return s.DrainedAt != 0 && s.Voter == s.Holder && s.Retiring == 0 }

// keeper returns the replica whose disk holds what the seat has acknowledged. A new holder's does only once it has drained.
func (s *Seat) keeper() uint64 {
	if s.DrainedAt == 0 && s.Former != 0 {
		return s.Former
	}
	return s.Holder
}

// waived reports a seat whose accepted loss still counts, should another disk be lost.
func (s *Seat) waived() bool { return s.Waived && s.DrainedAt == 0 }

// involves reports whether a node has a replica that Raft knows for the seat.
func (s *Seat) involves(node cluster.NodeID) bool {
	return nodeOf(s.Learner) == node || nodeOf(s.Voter) == node || nodeOf(s.Retiring) == node
}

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

// holdsAnother reports whether a node holds any seat but this one.
func (s *state) holdsAnother(seat int, node cluster.NodeID) bool {
	for i, other := range s.Seats {
		if i != seat && nodeOf(other.Holder) == node {
			return true
		}
	}
	return false
}

// servedBy reports whether a node holds a seat, and has drained.
func (s *state) servedBy(seat int, node cluster.NodeID) bool {
	return seat < len(s.Seats) && nodeOf(s.Seats[seat].Holder) == node && s.Seats[seat].DrainedAt != 0
}
