package replica

import (
	"fmt"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/compare"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/upkeep"
)

// Status describes a replica to operators.
type Status struct {
	Shard      cluster.ShardID  `json:"shard"`
	Phase      membership.Phase `json:"phase"`
	WaitingFor string           `json:"waiting_for,omitempty"`
	Leader     cluster.NodeID   `json:"leader,omitempty"`
	// Holders are the nodes that hold the seats by this replica's log, and zero where one hasn't drained.
	Holders []cluster.NodeID `json:"holders,omitempty"`
	// ReliesOn are the nodes that the shard may wait for if all rebooted now. The replica's node fills it in.
	ReliesOn []cluster.NodeID `json:"relies_on,omitempty"`
	// Settled says that every holder has drained and votes.
	Settled     bool                    `json:"settled"`
	LiveSeats   int                     `json:"live_seats"` // serving replicas that it can reach, itself included
	Definitions uint64                  `json:"definitions"`
	Applied     uint64                  `json:"applied"`
	PendingRows int                     `json:"pending_rows"`
	Forwarding  bool                    `json:"forwarding"` // it has events that other shards may lack
	LogBytes    int64                   `json:"log_bytes"`
	LogHeld     upkeep.Hold             `json:"log_held,omitzero"`
	Counts      counters.Stats          `json:"counts"`
	Erasures    erasure.Status          `json:"erasures"`
	Comparisons compare.Comparisons     `json:"comparisons"`
	Peers       []membership.PeerStatus `json:"-"`
	// AwaitsMend says that it can't count its log, and so doesn't run, until a peer sends the entries that are damaged.
	AwaitsMend bool `json:"awaits_mend,omitempty"`
}

// Bytes returns the size of the replica's files.
func (s Status) Bytes() int64 { return s.LogBytes + s.Counts.DiskBytes }

// Status describes the replica.
func (r *Replica) Status() Status {
	c := &r.core
	s := Status{Shard: c.Shard, Applied: c.Applied, PendingRows: r.path.Orderer().Rows(), Definitions: r.state.Version}
	s.Phase, s.WaitingFor = r.phase()
	s.Erasures, s.Comparisons = r.Erasures(), r.comparer.Comparisons
	if !c.IsRunning() {
		s.AwaitsMend = r.lifecycle.awaitsMend()
		return s
	}
	s.Leader, s.LogBytes, s.Forwarding = core.NodeOf(c.Raft.Leader()), c.Files.Log.Size(), !r.state.Delivery.Done()
	s.LogHeld = r.upkeep.Hold
	s.Holders, s.Settled = r.state.Holders()
	s.Peers, s.LiveSeats = r.member.View().Peers()
	if c.HasCounters() {
		s.Counts = c.Counters.Stats()
	}
	return s
}

func (r *Replica) phase() (phase membership.Phase, waitingFor string) {
	switch l := &r.lifecycle; {
	case l.awaitsCluster():
		return membership.Opening, "its node to find its cluster"
	case l.awaitsMend():
		return membership.Opening, "another replica to send the entries that are damaged in its own log: start the absent nodes, or run `velocity accept-risk`"
	case r.Failed():
		return membership.Opening, "its files to open after an error: " + l.problem.Error()
	case r.core.Stage() == core.Replaying:
		return membership.Opening, fmt.Sprintf("its log to be counted, %d%% done", l.replay.Percent())
	case !r.core.IsRunning():
		return membership.Opening, ""
	}
	lender, copied := r.borrower.Progress()
	switch phase, waitingFor = r.member.View().Phase(); {
	case lender != 0:
		waitingFor = fmt.Sprintf("a copy of the files of %s, %d%% done", r.member.View().NameOf(lender), copied)
	case phase != membership.Serving:
	case r.state.Risk != 0:
		return membership.Draining, "the control shard to take note of the accepted risk"
	case r.member.View().AwaitsOtherShards():
		return membership.Draining, "every other shard to take note of the control shard's accepted risk"
	case r.isAheadOfClocks():
		return membership.Minority, fmt.Sprintf("the clocks to reach %s again: they have all been set back, and it has forgotten what windows had before then",
			time.UnixMilli(r.core.Counters.Horizon()).UTC().Format(time.RFC3339))
	case r.comparer.Suspect():
		return membership.Joining, "a recount of its log, since its buckets differ from another replica's"
	case r.lifecycle.damage.inTheWay:
		waitingFor = "another replica to send the entries that are damaged in its own log"
	case r.lifecycle.damage.err != nil:
		waitingFor = "the others to serve without it, so that it can rebuild its damaged " + r.lifecycle.damage.what()
	case r.eraser.Inheriting():
		waitingFor = "its counts to be corrected for earlier erasures"
	case r.isWarming():
		waitingFor = "its regular keys to be loaded"
	}
	return phase, waitingFor
}

// isAheadOfClocks reports that the counters can't be read as of the time on which a majority agrees, so that every call is refused.
func (r *Replica) isAheadOfClocks() bool {
	agreed := r.AgreedTime()
	return agreed != 0 && r.core.HasCounters() && agreed < r.core.Counters.Horizon()
}

func (r *Replica) isWarming() bool { return r.core.HasCounters() && r.core.Counters.Warming() }

// Failed reports that an error has closed the replica's files, and that it doesn't run again yet.
func (r *Replica) Failed() bool { return !r.core.IsRunning() && r.lifecycle.problem != nil }

// Ready reports whether the replica serves, has no keys yet, or is only on its way to or from a seat that another node serves.
func (r *Replica) Ready() bool {
	phase, _ := r.phase()
	member := r.member.View()
	return phase == membership.Serving && !member.AwaitsVote() && !r.lifecycle.awaitsRepair() && !r.isWarming() && !r.eraser.Inheriting() || member.Excused() ||
		r.config.Node.Map().IsFounding(r.config.Shard)
}

// ServesInMajority reports that the shard can give exact values, with this replica among those that do.
func (r *Replica) ServesInMajority() bool {
	member := r.member.View()
	return member.Serving() && member.InMajority(r.core.Host.Now())
}

// OthersTakeWrites reports that the shard stores writes without this replica.
func (r *Replica) OthersTakeWrites() bool { return r.member.View().OthersTakeWrites() }

// TooFewStore reports that the shard can't store without a peer whose disk takes no writes.
func (r *Replica) TooFewStore() bool { return r.member.View().TooFewStore(r.core.Host.Now()) }

// LacksSpare reports that the shard has other seats, and that its requests would still wait if this replica halted.
func (r *Replica) LacksSpare() bool {
	member := r.member.View()
	return r.ServesInMajority() && len(r.core.Placement().Seats) > 1 &&
		(!member.OthersTakeWrites() || !member.OthersGiveValues(r.core.Host.Now()))
}

// Released reports that the map has no place for this replica, and that a serving one has said that the shard is whole without it.
func (r *Replica) Released() bool { return r.member.View().Released() }

// Leader returns the node that leads the shard, or zero if this replica has seen none working lately.
func (r *Replica) Leader() cluster.NodeID {
	if c := &r.core; c.IsRunning() && r.member.View().Led(c.Host.Now()) {
		return core.NodeOf(c.Raft.Leader())
	}
	return 0
}

// AgreedTime returns the wall clock if a majority has just confirmed it, and otherwise zero.
func (r *Replica) AgreedTime() int64 {
	if !r.core.IsRunning() {
		return 0
	}
	return r.member.View().AgreedTime()
}

// Erasures says how far the tombstones have come.
func (r *Replica) Erasures() erasure.Status {
	s := r.eraser.Status()
	if r.borrower.HasFiles() {
		s.Swept = 0
	}
	return s
}

// HurryErasures has those that are stored swept without a rest.
func (r *Replica) HurryErasures() { r.eraser.Hurry() }
