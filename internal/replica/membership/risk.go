package membership

import (
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/cluster"
)

// An operator accepts the loss of what the present replicas lack, and of nothing that they hold. So an acceptance has no
// time limit, but counts only while each of them is still present and still has it. A replica forgets it with its process,
// with any of its data, and before it stores another event.

// ErrNotStuck says that a shard has no need of an operator's help.
var ErrNotStuck = errors.New("the shard isn't waiting for proof")

func (r *resume) acceptRisk() error {
	if !r.IsRunning() || !r.stuck(r.Host.Now()) {
		return ErrNotStuck
	}
	roll := r.callRoll()
	holders := roll.assignSeats()
	if present := countNonzero(holders); present < r.Majority() {
		return fmt.Errorf("only %d of shard %d's %d nodes are running: start a majority, with empty data folders if need be",
			present, r.Shard, r.Seats())
	}
	r.acceptedWith = slices.DeleteFunc(append(holders, roll.founder(holders).node), func(node cluster.NodeID) bool { return node == 0 })
	return nil
}

// riskAccepted reports whether an acceptance covers a resume from a roll call.
func (roll rollCall) riskAccepted() bool {
	return roll.acceptedWith != nil && !slices.ContainsFunc(roll.acceptedWith, func(node cluster.NodeID) bool {
		return roll.count(func(p *peer) bool { return p.node == node && p.accepted }) == 0
	})
}

// Renewed says that the log has new definitions or a new map, which ends any open risk. After an accepted risk, such an entry
// is always an entry.Renewal.
func (m *Member) Renewed() { m.self.state.Risk, m.self.state.Shortfall.Open = 0, false }

// Defined reports whether a data shard has definitions under which it may store and answer. Its node's map must have
// the losses that they follow, so that it can turn away callers who would not flag those.
func (v View) Defined() bool {
	s := &v.m.self
	return s.Defs != nil && !s.Node.Map().Outdates(s.Defs.Version) && v.LossesRecorded() &&
		!v.AwaitsOtherShards()
}

// LossesRecorded reports that the node's map has every loss that the shard has gone on after.
func (v View) LossesRecorded() bool {
	s := &v.m.self
	return s.state.Risk == 0 && (s.Defs == nil || s.Defs.RenewedIn <= s.Node.Map().LatestFeatures().Version)
}

// AwaitsOtherShards reports that the control shard has resumed, and that not every shard has logged its definitions yet.
// One that is cut off may still serve under the lost ones, so that each side's features would miss the other's events.
func (v View) AwaitsOtherShards() bool {
	s := &v.m.self
	m := s.Node.Map()
	return s.Defs != nil && s.Defs.LastReissue() > m.Features.Version && !m.RenumbersOnlyForFork(s.Defs)
}
