package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/witness"
)

// WitnessSlot numbers the control shard 0, and the others from 1.
func WitnessSlot(shard cluster.ShardID) uint16 { return uint16(shard) + 1 }

// A disk is the verdict on this replica's files, which is its witness.Standing:
//
//	Unknown, Unproven  it joins as a stranger, and counts as intact in a resume
//	Proven             it keeps its Raft id and its seat over a restart, once its peers have confirmed them
//	Lost               it joins as a stranger under a new tag, and counts as lost in a resume
//
// Only serving makes a disk Proven, or ends Lost. The witness has the verdict before the replica acts on it. A reboot erases
// that, and the new tag in the log then stands for Lost.
type disk struct {
	witness *witness.Witness
	slot    uint16
	// confirmed says that this process knows the seat not to have gone on elsewhere, which a witness can't show.
	confirmed bool
}

func (d *disk) standing() witness.Standing { return d.witness.Shard(d.slot).Standing }

func (d *disk) proven() bool      { return d.standing() == witness.Proven }
func (d *disk) lost() bool        { return d.standing() == witness.Lost }
func (d *disk) unconfirmed() bool { return !d.confirmed && d.proven() }

// wentBack reports whether a log that was just opened isn't the one that the witness last saw.
func (d *disk) wentBack(savedID, seq uint64) bool {
	switch seen := d.witness.Shard(d.slot); seen.Standing {
	case witness.Proven:
		return savedID != seen.RaftID || seq < seen.Seq
	case witness.Unproven:
		return sameDisk(savedID, seen.RaftID) && seq < seen.Seq
	}
	return false
}

// note keeps the witness current.
func (d *disk) note(savedID, seq uint64, serving bool) {
	standing := max(d.standing(), witness.Unproven)
	if serving {
		standing, d.confirmed = witness.Proven, true
	}
	d.witness.SetShard(d.slot, witness.Record{Standing: standing, RaftID: savedID, Seq: seq})
}

func (d *disk) giveUpProof() {
	if d.proven() {
		d.witness.SetStanding(d.slot, witness.Unproven)
	}
}

func (d *disk) markLost() { d.witness.SetStanding(d.slot, witness.Lost) }

// Progress is how far a log is known to have been saved. Neither number ever falls, unless its disk goes back in time.
type Progress struct {
	Term  uint64 `json:"term,omitempty"`
	Index uint64 `json:"index,omitempty"`
}

// A reminder tells the node that holds a seat what a peer knows of its disk, which may be more than its witness does.
type reminder struct {
	holder uint64
	Progress
}

// reminderFor returns what this replica's log and the peer's earlier beats show.
func (s *self) reminderFor(p *peer) (r reminder) {
	for i, seat := range s.state.Seats {
		if core.NodeOf(seat.Holder) != p.node {
			continue
		}
		// A founder's entry can be committed before its own disk has the term. Its marker comes only after that.
		marked := slices.ContainsFunc(s.state.Seats, func(other Seat) bool { return other.Marked>>i&1 != 0 })
		r = reminder{seat.Holder, Progress{Term: seat.Reached.Term * entry.Flag(marked), Index: seat.Reached.Index}}
		// What it said in an earlier incarnation may be of a history that an operator has given up.
		if sameDisk(seat.Holder, p.heard.id) && p.heard.incarnation >= seat.Incarnation {
			r.Index = max(r.Index, p.heard.saved)
		}
	}
	return r
}

// fallsShortOf reports whether a beat's reminder is about this replica's log, and shows that it was once longer.
// A peer that has missed this disk's latest incarnation may speak of a history that an operator has since given up.
func (s *self) fallsShortOf(b *beat) bool {
	for seat, held := range s.state.Seats {
		if sameDisk(held.Holder, s.id) && b.known[seat] < held.Incarnation {
			return false
		}
	}
	r := b.reminder
	return sameDisk(r.holder, s.id) && (s.Saved < r.Index || s.Files.Log.State().Term < r.Term)
}
