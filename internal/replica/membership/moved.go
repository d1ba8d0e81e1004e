package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// A replica whose folder has moved neither takes part in Raft nor serves until enough peers have saved its new home.
// So whatever it then acknowledges, some intact disk can tell that the folder which it left lacks it.

func (s *self) home() trust.Home { return s.disk.Folder().Homes().Present() }

// moved reports that the folder has moved since the replica last served. A witness knows the folders of its own machine.
func (s *self) moved() bool { return s.knownAt != s.home() && !s.hasProof() }

// awaitsPeers reports that the replica must take no part in Raft yet, after a restart or a move.
func (ps *peers) awaitsPeers() bool { return ps.unconfirmed() || ps.unaware() != nil }

// unaware returns the holders that have yet to save this replica's home, unless a majority of the seats have.
// It leaves out those that an operator has given up.
func (ps *peers) unaware() (nodes []cluster.NodeID) {
	if !ps.moved() {
		return nil
	}
	for _, s := range ps.state.Seats {
		node := core.NodeOf(s.Holder)
		if s.Holder != 0 && node != ps.Self && !ps.knowsHome(node) && (ps.acceptedWith == nil || slices.Contains(ps.acceptedWith, node)) {
			nodes = append(nodes, node)
		}
	}
	aware := 0
	for _, p := range ps.list {
		seated := p.seated || slices.Contains(ps.Placement().Seats, p.node) // this log may be too old to show its seat
		if seated && ps.knowsHome(p.node) {
			aware++
		}
	}
	if aware >= ps.Majority() {
		return nil
	}
	return nodes
}

func (ps *peers) knowsHome(node cluster.NodeID) bool {
	p := ps.find(node)
	return p != nil && slices.ContainsFunc(p.reminders, func(r trust.Reminder) bool {
		return r.Shard == ps.Shard && sameDisk(r.Move.Log, ps.id) && r.Move.To == ps.home()
	})
}
