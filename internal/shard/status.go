package shard

import (
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
)

// A Phase is how far a replica is from serving.
type Phase string

// The phases, in the order in which a replica passes them.
const (
	Opening  Phase = "opening"  // reading its files
	Waiting  Phase = "waiting"  // the shard has too few proven replicas to go on
	Joining  Phase = "joining"  // copying the log
	Draining Phase = "draining" // it has its seat, and waits for the others' markers
	Minority Phase = "minority" // it has caught up, but can't reach a serving majority, or its clock isn't confirmed
	Serving  Phase = "serving"
)

// Status describes a replica to operators.
type Status struct {
	Shard      cluster.ShardID `json:"shard"`
	Phase      Phase           `json:"phase"`
	WaitingFor string          `json:"waiting_for,omitempty"`
	Leader     cluster.NodeID  `json:"leader,omitempty"`
	// Holders are the nodes that hold the seats by this replica's log, and zero where one hasn't drained.
	Holders []cluster.NodeID `json:"holders,omitempty"`
	// Settled says that every holder has drained and votes.
	Settled     bool          `json:"settled"`
	LiveSeats   int           `json:"live_seats"` // serving replicas that it can reach, itself included
	Definitions uint64        `json:"definitions"`
	Applied     uint64        `json:"applied"`
	PendingRows int           `json:"pending_rows"`
	Forwarding  bool          `json:"forwarding"` // it has events that other shards may lack
	LogBytes    int64         `json:"log_bytes"`
	Counts      counts.Stats  `json:"counts"`
	Erasures    ErasureStatus `json:"erasures"`
	Comparisons Comparisons   `json:"comparisons"`
	Peers       []PeerStatus  `json:"-"`
}

// PeerStatus is what a replica knows of another node.
type PeerStatus struct {
	Node       cluster.NodeID `json:"node"`
	Alive      bool           `json:"alive"`
	SkewMillis int64          `json:"clock_skew_ms"` // how far its clock is ahead
}

// Status describes the replica.
func (r *Replica) Status() Status {
	r.Lock()
	defer r.Unlock()
	s := Status{Shard: r.Shard, Applied: r.applied, PendingRows: r.pending.span(), Definitions: r.state.DocumentVersion}
	s.Phase, s.WaitingFor = r.phase()
	s.Erasures, s.Comparisons = r.erasureStatus(), r.comparing.Comparisons
	if r.group == nil {
		return s
	}
	now := r.Host.Now()
	s.Leader, s.LogBytes, s.Settled = nodeOf(r.group.Leader()), r.log.Size(), r.state.allDrained()
	s.Forwarding = !r.state.Delivery.done()
	for _, seat := range r.state.Seats {
		s.Settled = s.Settled && seat.settled()
		if seat.DrainedAt == 0 {
			seat.Holder = 0
		}
		s.Holders = append(s.Holders, nodeOf(seat.Holder))
	}
	if r.store != nil {
		s.Counts = r.store.Stats()
	}
	if r.serving {
		s.LiveSeats++
	}
	for _, p := range r.peers.list {
		s.Peers = append(s.Peers, PeerStatus{p.node, p.alive(now), p.skew.Milliseconds()})
		if p.serving && p.alive(now) {
			s.LiveSeats++
		}
	}
	return s
}

func (r *Replica) phase() (phase Phase, waitingFor string) {
	now := r.Host.Now()
	inMajority := r.servesInMajority(now)
	switch {
	case r.group == nil && r.problem != nil:
		return Opening, "its files to open after an error: " + r.problem.Error()
	case r.group == nil:
		return Opening, ""
	case inMajority && !r.peers.clockTrusted(now, r.Host.Wall()):
		return Minority, "a majority to agree with this node's clock"
	case inMajority && r.defs == nil && r.Shard != cluster.Control:
		return Draining, "the feature definitions"
	case inMajority && (!r.peers.caughtUp || r.lag.aside):
		return Joining, "the entries that it has missed"
	case inMajority && r.comparing.suspect:
		return Joining, "a recount of its log, since its buckets differ from another replica's"
	case inMajority && r.damage.err != nil:
		return Serving, "the others to serve without it, so that it can rebuild its damaged log"
	case inMajority:
		return Serving, ""
	case r.stuck(now) && (!r.serving || countNonzero(r.assignSeats(r.callRoll())) >= r.majority()):
		return Waiting, r.resumeWaitsFor(r.callRoll())
	case r.serving:
		return Minority, "a majority of the shard's replicas"
	case r.ballots.foundingAt != 0:
		return Joining, "the other replicas to copy its log"
	case r.seat == noSeat:
		return Joining, "a copy of the log, and a seat"
	}
	return Draining, "the other replicas to log what they hold"
}

// resumeWaitsFor names the founder if this replica sees no obstacle, since the founder's log may show one.
func (r *Replica) resumeWaitsFor(roll rollCall) string {
	if obstacle := r.obstacle(roll); obstacle != "" && !r.riskAccepted(roll) {
		return obstacle
	}
	if founder := roll.founder(r.assignSeats(roll)).node; founder != r.Self {
		return r.names([]cluster.NodeID{founder}) + " to resume the shard"
	}
	return "the other replicas to agree to resume the shard"
}

// Ready reports whether the replica serves, or is only on its way to or from a seat that another node serves.
func (r *Replica) Ready() bool {
	r.Lock()
	defer r.Unlock()
	if phase, _ := r.phase(); phase == Serving && !r.awaitsVote() && r.damage.err == nil {
		return true
	}
	placement := r.placement()
	move := placement.Move
	handedOver := move != nil && placement.Seats[move.Seat] == r.Self && r.state.servedBy(move.Seat, move.To)
	return handedOver || !slices.Contains(placement.Seats, r.Self)
}

// Released reports that the map has no place for this replica, and that a serving one has said that the shard is whole without it.
func (r *Replica) Released() bool {
	r.Lock()
	defer r.Unlock()
	now := r.Host.Now()
	return !slices.Contains(r.placement().Nodes(), r.Self) &&
		slices.ContainsFunc(r.peers.list, func(p *peer) bool { return p.releases && p.alive(now) })
}

func (r *Replica) names(nodes []cluster.NodeID) string {
	var names []string
	for _, id := range nodes {
		if node := r.Node.Map().Node(id); node != nil {
			names = append(names, node.Name)
		} else {
			names = append(names, "node "+strconv.Itoa(int(id)))
		}
	}
	return strings.Join(names, ", ")
}
