package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// A replica whose folder has moved serves only once enough peers have saved its new home. So whatever it acknowledges, some
// intact disk can tell that the folder which it left lacks it. It gets its seat as any stranger does.

func (s *self) home() trust.Home { return s.disk.Folder().Homes().Present() }

// moved reports that the folder has moved since the replica last served. A witness knows the folders of its own machine.
func (s *self) moved() bool { return s.knownAt != s.home() && !s.hasProof() }

// unaware returns the holders that have yet to save this replica's home, unless a majority of the seats have.
// After an accepted risk there may be fewer holders than that.
func (ps *peers) unaware() (nodes []cluster.NodeID) {
	if !ps.moved() {
		return nil
	}
	hasSaved := func(r trust.Reminder) bool {
		return r.Shard == ps.Shard && sameDisk(r.Move.Log, ps.id) && r.Move.To == ps.home()
	}
	aware := 0
	for _, s := range ps.state.Seats {
		switch node := core.NodeOf(s.Holder); {
		case s.Holder == 0 || node == ps.Self:
		case slices.ContainsFunc(ps.get(node).reminders, hasSaved):
			aware++
		default:
			nodes = append(nodes, node)
		}
	}
	if aware >= ps.Majority() {
		return nil
	}
	return nodes
}

// reviewMove ends the vote of a moved replica that waits for a silent node, while too few others serve.
// Its vote would keep the shard from asking an operator.
func (r *role) reviewMove() {
	now := r.Host.Now()
	silent := func(node cluster.NodeID) bool {
		return now-max(r.peers.get(node).echoedAt, r.joinedAt) > retiredPatience
	}
	if r.seat != noSeat && r.isVoter() && slices.ContainsFunc(r.peers.unaware(), silent) && !r.peers.othersCan(now, serves) {
		r.abandon("too few replicas have noted that the folder has moved")
	}
}
