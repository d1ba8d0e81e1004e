package membership

import (
	"strconv"
	"strings"

	"example.com/velocity/internal/model/cluster"
)

// A Phase is how far a replica is from serving.
type Phase string

// The phases, in the order in which a replica passes them.
const (
	Opening  Phase = "opening"  // reading its files
	Waiting  Phase = "waiting"  // the shard has too few proven replicas to go on
	Joining  Phase = "joining"  // copying the log
	Draining Phase = "draining" // it has its seat, and waits for the others' markers
	Minority Phase = "minority" // it has caught up, but can't reach a serving majority, or its clock isn't confirmed or is behind its log
	Serving  Phase = "serving"
)

// PeerStatus is what a replica knows of another node.
type PeerStatus struct {
	Node       cluster.NodeID `json:"node"`
	Alive      bool           `json:"alive"`
	SkewMillis int64          `json:"clock_skew_ms"` // how far its clock is ahead
}

// Peers describes the nodes that the replica sends beats to, and counts the serving replicas that it can reach, itself included.
func (v View) Peers() (peers []PeerStatus, liveSeats int) {
	now := v.m.self.Host.Now()
	if v.Serving() {
		liveSeats++
	}
	for _, p := range v.m.peers.list {
		peers = append(peers, PeerStatus{p.node, p.alive(now), p.skew.Milliseconds()})
		if p.serving && p.alive(now) {
			liveSeats++
		}
	}
	return peers, liveSeats
}

// Phase says how far a member that has joined is from serving, and what it waits for.
func (v View) Phase() (phase Phase, waitingFor string) {
	m, s, now := v.m, &v.m.self, v.m.self.Host.Now()
	inMajority := m.peers.servesInMajority(now)
	switch {
	case inMajority && !m.clock.trusted(now, s.Host.Wall()):
		return Minority, "a majority to agree with this node's clock"
	case inMajority && s.Defs == nil && s.Shard != cluster.Control:
		return Draining, "the feature definitions"
	case inMajority && !m.proofs.caughtUp:
		return Joining, "the entries that it has missed"
	case inMajority && m.lag.aside:
		return Joining, "its log to gain on the others', having stepped aside after a pause, on a slow disk or for lack of CPU"
	case inMajority:
		return Serving, ""
	case m.resume.stuck(now) && (!s.serving || countNonzero(m.resume.callRoll().assignSeats()) >= s.Majority()):
		return Waiting, m.resume.callRoll().waitsFor()
	case s.serving:
		return Minority, "a majority of the shard's replicas"
	case s.unconfirmed():
		return Joining, "the other replicas to confirm that it still has its seat"
	case s.foundingAt != 0:
		return Joining, "the other replicas to copy its log"
	case s.seat == noSeat:
		return Joining, "a copy of the log, and a seat"
	}
	return Draining, "the other replicas to log what they hold"
}

// waitsFor names the founder if this replica sees no obstacle, since the founder's log may show one.
func (roll rollCall) waitsFor() string {
	if obstacle := roll.obstacle(); obstacle != "" && !roll.riskAccepted() {
		return obstacle
	}
	if founder := roll.founder(roll.assignSeats()).node; founder != roll.Self {
		return roll.names([]cluster.NodeID{founder}) + " to resume the shard"
	}
	return "the other replicas to agree to resume the shard"
}

func (s *self) names(nodes []cluster.NodeID) string {
	var names []string
	for _, id := range nodes {
		if node := s.Node.Map().Node(id); node != nil {
			names = append(names, node.Name)
		} else {
			names = append(names, "node "+strconv.Itoa(int(id)))
		}
	}
	return strings.Join(names, ", ")
}

// NameOf returns a node's name, as an operator knows it.
func (v View) NameOf(node cluster.NodeID) string { return v.m.self.names([]cluster.NodeID{node}) }
