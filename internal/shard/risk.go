package shard

import (
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/cluster"
)

// An operator accepts the loss of what the present replicas lack, and of nothing that they hold. So an acceptance has no
// time limit, but counts only while each of them is still present and still has it. A replica forgets it with its process,
// with any of its data, and before it stores another event.

// ErrNotStuck says that a shard has no need of an operator's help.
var ErrNotStuck = errors.New("the shard isn't waiting for proof")

// AcceptRisk lets this replica resume the shard from the replicas that are present, which may lack acknowledged events.
// It must be called on each of them.
func (r *Replica) AcceptRisk() error {
	r.Lock()
	defer r.Unlock()
	if r.group == nil || !r.stuck(r.Host.Now()) {
		return ErrNotStuck
	}
	roll := r.callRoll()
	holders := r.assignSeats(roll)
	if present := countNonzero(holders); present < r.majority() {
		return fmt.Errorf("only %d of shard %d's %d nodes are running: start a majority, with empty data folders if need be",
			present, r.Shard, r.seats())
	}
	r.acceptedWith = slices.DeleteFunc(append(holders, roll.founder(holders).node), func(node cluster.NodeID) bool { return node == 0 })
	return nil
}

// riskAccepted reports whether an acceptance covers a resume from a roll call.
func (r *Replica) riskAccepted(roll rollCall) bool {
	return r.acceptedWith != nil && !slices.ContainsFunc(r.acceptedWith, func(node cluster.NodeID) bool {
		return roll.count(func(p *peer) bool { return p.node == node && p.accepted }) == 0
	})
}
