package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/trust"
)

// State is membership's part of what the log says besides events. It is a function of the applied entries.
type State struct {
	Seats        []Seat `json:"seats"`
	Incarnations uint64 `json:"incarnations"` // the newest of any seat
	MapVersion   uint64 `json:"map_version"`  // a leader with an older map leaves the seats alone
	// Risk names an accepted risk that no entry.Renewal has followed, or is zero.
	Risk      uint64    `json:"risk,omitempty"`
	Shortfall Shortfall `json:"shortfall,omitzero"`
	// Resumes are all those after the entry ResumesFrom.
	Resumes     []trust.Resume `json:"resumes,omitempty"`
	ResumesFrom uint64         `json:"resumes_from"`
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

	Incarnation uint64 `json:"incarnation"`
	// Founder says that the holder came with a founding entry, so that markers from all other holders drain it.
	Founder bool `json:"founder,omitempty"`
	// Waived says that an operator accepted the loss of the seat's disk.
	Waived bool `json:"waived,omitempty"`
	// Marked has a bit for each seat that has drained for this incarnation, and Vouched for each that was serving then.
	Marked  uint8 `json:"marked,omitempty"`
	Vouched uint8 `json:"vouched,omitempty"`
	// DrainedAt is the entry from which the holder may serve, or zero.
	DrainedAt uint64 `json:"drained_at,omitempty"`
	// Reached is what the holder's log must have saved to come this far, and FormerReached the same for the former one.
	Reached       Progress `json:"reached,omitzero"`
	FormerReached Progress `json:"former_reached,omitzero"`
}

func (s *State) members() (m raft.Members) {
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

func (s *State) votes(id uint64) bool {
	return slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.Voter == id || seat.Retiring == id })
}

func (s *State) noVacancy() bool {
	return !slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.Voter == 0 })
}

// settled reports that a seat's holder has drained, and is its only voter.
func (s *Seat) settled() bool { return s.DrainedAt != 0 && s.Voter == s.Holder && s.Retiring == 0 }

// rejoined reports that the seat's voter is an id that its holder's node has given up. Beside a vacancy, two voters of one
// seat could make a quorum that is no majority of the seats, but this one never answers again.
func (s *Seat) rejoined() bool {
	return s.Voter != s.Holder && core.NodeOf(s.Voter) == core.NodeOf(s.Holder)
}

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
	return core.NodeOf(s.Learner) == node || core.NodeOf(s.Voter) == node || core.NodeOf(s.Retiring) == node
}

// awaited lists the nodes that a resume waits for, some more than once.
func (s *State) awaited() (nodes []cluster.NodeID) {
	for _, seat := range s.Seats {
		for _, id := range [...]uint64{seat.Holder, seat.keeper(), seat.Learner, seat.Voter} {
			if id != 0 {
				nodes = append(nodes, core.NodeOf(id))
			}
		}
	}
	return nodes
}

// Nodes lists the nodes that a resume waits for or whose votes count, some more than once.
func (s *State) Nodes() []cluster.NodeID {
	nodes := s.awaited()
	for _, id := range s.members().Voters {
		nodes = append(nodes, core.NodeOf(id))
	}
	return nodes
}

// Known returns each seat's newest incarnation.
func (s *State) Known() (known [cluster.MaxSeats]uint64) {
	for i, seat := range s.Seats {
		known[i] = seat.Incarnation
	}
	return known
}

// IsCurrent reports whether a seat that an entry names exists, and is still in that incarnation.
func (s *State) IsCurrent(seat, incarnation uint64) bool {
	return seat < uint64(len(s.Seats)) && s.Seats[seat].Incarnation == incarnation
}

func (s *State) allDrained() bool {
	for _, seat := range s.Seats {
		if seat.DrainedAt == 0 {
			return false
		}
	}
	return len(s.Seats) > 0
}

// holdsAnother reports whether a node holds any seat but this one.
func (s *State) holdsAnother(seat int, node cluster.NodeID) bool {
	for i, other := range s.Seats {
		if i != seat && core.NodeOf(other.Holder) == node {
			return true
		}
	}
	return false
}

// ServedBy reports whether a node holds a seat, and has drained.
func (s *State) ServedBy(seat int, node cluster.NodeID) bool {
	return seat < len(s.Seats) && core.NodeOf(s.Seats[seat].Holder) == node && s.Seats[seat].DrainedAt != 0
}

// Holders returns the node that serves each seat, or zero, and whether every holder has drained and votes.
func (s *State) Holders() (holders []cluster.NodeID, settled bool) {
	settled = s.allDrained()
	for _, seat := range s.Seats {
		settled = settled && seat.settled()
		if seat.DrainedAt == 0 {
			seat.Holder = 0
		}
		holders = append(holders, core.NodeOf(seat.Holder))
	}
	return holders, settled
}

// foundersAwait reports whether a founder that has yet to drain lacks a seat's marker.
func (s *State) foundersAwait(seat int) bool {
	for i, other := range s.Seats {
		if i != seat && other.Founder && other.DrainedAt == 0 && other.Marked>>seat&1 == 0 {
			return true
		}
	}
	return false
}

// foundingIsLost reports that disks were lost during a resume, so that founders can no longer drain for each other.
func (s *State) foundingIsLost() bool {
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
