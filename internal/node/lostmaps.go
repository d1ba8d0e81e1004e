package node

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// controlReturnsWithin is how long a node goes by the control shard's last word, or waits for its first.
const controlReturnsWithin = 30 * time.Second

// lostMaps deals with the maps of another history, which a resume from older copies leaves. Either side takes the other's for lost.
// One whose control shard runs makes a later map than both, with the nodes of both.
type lostMaps struct {
	node    *Node
	members []lostMember
	metAt   time.Duration // when it first met a peer that never knew it, since the control shard's last word
}

// receive adopts a peer's map, unless it is lost.
func (l *lostMaps) receive(m *cluster.Map) {
	n, a := l.node, &l.node.controlAgent
	switch own := n.Map(); {
	case own.HasLostJoinsOf(m) || l.canOutbid(m):
		l.noteMembersOf(m)
		l.passOn(m)
	case !m.IsLostTo(own) || a.confirmed > own.Version:
		n.adoptMap(m)
	case m.NeverKnewSeatsOf(own): // its nodes would resume without the events that those seats have
		l.passOn(m)
		l.showOwnMapTo(m.Control.Seats)
	case a.confirmedAt != 0 && l.expectsControl(): // an election
		l.passOn(m)
	default:
		n.adoptMap(m)
	}
}

func (l *lostMaps) canOutbid(m *cluster.Map) bool {
	return m.IsLostTo(l.node.Map()) && l.node.controlAgent.confirmsMap()
}

func (l *lostMaps) expectsControl() bool {
	n := l.node
	return n.config.Host.Now()-max(n.controlAgent.confirmedAt, n.calls.startedAt) < controlReturnsWithin
}

// passOn sends a lost map towards the control shard's leader. A seat that sees none keeps it for its resume.
func (l *lostMaps) passOn(lost *cluster.Map) {
	n, a := l.node, &l.node.controlAgent
	switch leader, control := a.controlLeader(), n.Replica(cluster.Control); {
	case leader != 0 && leader != n.config.ID:
		n.sendMap(leader, lost)
	case leader == 0 && !slices.Contains(n.Map().Control.Seats, n.config.ID):
		n.sendMap(a.relayIn(n.Map()), lost)
	case control != nil:
		control.Outbid(lost)
	}
}

// showOwnMapTo lets the other side outbid, since this one's control seats may be gone for good.
func (l *lostMaps) showOwnMapTo(seats []cluster.NodeID) {
	for _, seat := range seats {
		if n := l.node; !l.expectsControl() && seat != n.config.ID && n.Map().Node(seat) != nil {
			n.shareMap(seat)
		}
	}
}

// Outbids takes the map of a peer that never knew this node. It reports whether this side is to make the next one.
func (o Operator) Outbids(theirs *cluster.Map) bool {
	return o.holds(readyPatience, func() bool { return o.node.lostMaps.outbids(theirs) })
}

// outbids gives a control shard that has been running a moment to be heard, as after a pause.
func (l *lostMaps) outbids(theirs *cluster.Map) bool {
	const heardWithin = 5 * time.Second
	if l.canOutbid(theirs) {
		l.receive(theirs)
		return true
	}
	now, confirmedAt := l.node.config.Host.Now(), l.node.controlAgent.confirmedAt
	if l.metAt < confirmedAt {
		l.metAt = now
	}
	return confirmedAt != 0 && now-l.metAt < heardWithin && theirs.IsLostTo(l.node.Map())
}

// A lostMember joined in a history that a resume from older copies has lost. It can't be asked what else was lost, so all is flagged.
type lostMember struct {
	request uint64
	after   uint32 // the definitions when it called
}

// NoteLostMember says that such a node has called, with a map of some version.
func (n *Node) NoteLostMember(id cluster.NodeID, mapVersion uint64) {
	request := cluster.RequestID(cluster.Control, uint64(uint32(mapVersion)), uint64(id)<<48)
	n.config.Host.After(0, func() {
		if l := &n.lostMaps; !slices.ContainsFunc(l.members, func(m lostMember) bool { return m.request == request }) {
			l.members = append(l.members, lostMember{request, n.Map().LatestFeatures().Version})
		}
	})
}

// noteMembersOf also finds one whose id has been given again, which its calls don't show.
func (l *lostMaps) noteMembersOf(lost *cluster.Map) {
	n := l.node
	for _, theirs := range lost.Nodes {
		if own := n.Map().Node(theirs.ID); n.Map().NeverGave(theirs.ID) || own != nil && own.Name != theirs.Name {
			n.NoteLostMember(theirs.ID, lost.Version)
		}
	}
}

func (l *lostMaps) reportMembers() {
	for _, m := range l.members {
		if !l.node.Map().Losses.Answer(m.request, m.after) {
			l.node.requestLossOfAll(m.request)
		}
	}
}

// requestLossOfAll asks once for a loss of every key, and of any age.
func (n *Node) requestLossOfAll(request uint64) {
	account := &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}
	shardHost{n}.RequestChange(cluster.ChangeRequest{Version: n.Map().LatestFeatures().Version, ID: request, Account: account})
}
