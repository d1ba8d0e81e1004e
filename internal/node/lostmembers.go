package node

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
)

// A lostMember joined in a history that a resume from older copies has lost. It can't be asked what else was lost, so all is flagged.
type lostMember struct {
	request uint64
	after   uint32 // the definitions when it called
}

// NoteLostMember says that such a node has called, with a map of some version.
func (n *Node) NoteLostMember(id cluster.NodeID, mapVersion uint64) {
	request := cluster.RequestID(cluster.Control, uint64(uint32(mapVersion)), uint64(id)<<48)
	n.config.Host.After(0, func() {
		if !slices.ContainsFunc(n.lostMembers, func(l lostMember) bool { return l.request == request }) {
			n.lostMembers = append(n.lostMembers, lostMember{request, n.Map().LatestFeatures().Version})
		}
	})
}

// noteLostMembersOf also finds one whose id has been given again, which its calls don't show.
func (n *Node) noteLostMembersOf(lost *cluster.Map) {
	for _, theirs := range lost.Nodes {
		if own := n.Map().Node(theirs.ID); n.Map().NeverGave(theirs.ID) || own != nil && own.Name != theirs.Name {
			n.NoteLostMember(theirs.ID, lost.Version)
		}
	}
}

func (n *Node) reportLostMembers() {
	for _, l := range n.lostMembers {
		if !n.Map().Losses.Answer(l.request, l.after) {
			n.requestLossOfAll(l.request)
		}
	}
}

// requestLossOfAll asks once for a loss of every key, and of any age.
func (n *Node) requestLossOfAll(request uint64) {
	account := &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}
	shardHost{n}.RequestChange(cluster.ChangeRequest{Version: n.Map().LatestFeatures().Version, ID: request, Account: account})
}
