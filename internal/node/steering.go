package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// Each node reports to one control seat, its relay, which acknowledges that and passes it to the control shard's leader.
// So a node has one link for this however large the cluster, and the control seats share the links. The exchange also
// brings a node the newest map. The leader plans from the reports.

const (
	reportChangesEvery = 200 * time.Millisecond
	relayPatience      = control.ReportEvery * 3 / 2

	// Every map goes to every node and client, so a larger cluster gathers more changes in each.
	planEvery        = 200 * time.Millisecond
	planEveryPerNode = 3 * time.Millisecond
)

type steering struct {
	node                  *Node
	reportedAt, plannedAt time.Duration

	relay      int // how many relays the node has given up on
	answeredAt time.Duration
	inbox      []control.Report
	pleas      []cluster.Plea
	controller *control.Controller // nil unless this node leads; a planning job has it to itself
	planning   bool
}

func (s *steering) tick() {
	n := s.node
	now, m := n.config.Host.Now(), n.Map()
	if !m.Founded && s.controlLeader() != 0 {
		n.founding.control.Store(true)
	}
	if now-s.reportedAt >= reportChangesEvery && (!m.Founded || s.hasMove()) {
		s.reportedAt = now
		s.report(m, now)
	}
	if now-s.plannedAt >= planEvery+time.Duration(len(m.Nodes))*planEveryPerNode {
		s.plannedAt = now
		s.startPlanning()
	}
}

// reportOnTheSecond has all nodes report together, as far as their clocks agree, so that a relay wakes once for many.
func (s *steering) reportOnTheSecond() {
	n := s.node
	if n.closed {
		return
	}
	h := n.config.Host
	s.report(n.Map(), h.Now())
	now := time.UnixMilli(h.Wall())
	h.After(now.Add(control.ReportEvery).Round(control.ReportEvery).Sub(now), s.reportOnTheSecond)
}

func (s *steering) hasMove() bool {
	l := s.node.layout.Load()
	return slices.ContainsFunc(l.list, func(r *replica.Replica) bool { return l.Shard(r.Shard()).Move != nil })
}

// report says nothing while the disk fails or hangs, so that such a node gets no seats and in time loses its own.
func (s *steering) report(m *cluster.Map, now time.Duration) {
	n := s.node
	if !n.journal.Healthy() || n.awaitsMap() {
		return
	}
	report := control.Report{Node: n.config.ID, MapVersion: m.Version, NearlyFull: n.journal.NearlyFull(), HasAddrs: n.config.AddrOf != nil}
	for _, member := range m.Nodes {
		if report.HasAddrs && n.config.AddrOf(&member) != member.Addr {
			report.Moved = append(report.Moved, control.Address{Node: member.ID, Addr: n.config.AddrOf(&member)})
		}
		if member.Leaving == cluster.Removing && s.reliesOn(m, member.ID) {
			report.ReliesOn = append(report.ReliesOn, member.ID)
		}
	}
	for _, r := range n.replicas() {
		if status := r.Status(); status.Phase == membership.Serving && !servesAnotherSeat(n.config.ID, m.Shard(r.Shard()), status) {
			report.Shards = append(report.Shards, control.Holding{Shard: r.Shard(), Condition: ConditionOf(status)})
		}
	}
	s.answeredAt = cmp.Or(s.answeredAt, now)
	if now-s.answeredAt > relayPatience {
		s.relay, s.answeredAt = s.relay+1, now
	}
	relay := m.Control.Seats[(int(n.config.ID)+s.relay)%len(m.Control.Seats)]
	s.sendReport(relay, &report)
}

// reliesOn reports whether a resume of a shard that the map puts here may wait for another node.
func (s *steering) reliesOn(m *cluster.Map, other cluster.NodeID) bool {
	n := s.node
	return slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool {
		return slices.Contains(m.Shard(r.Shard()).Seats, n.config.ID) && slices.Contains(n.reliesOn(r), other)
	})
}

// servesAnotherSeat reports that a seat is moving here, while the replica has yet to give up the one that it had.
func servesAnotherSeat(self cluster.NodeID, placement *cluster.Shard, status replica.Status) bool {
	move := placement.Move
	return move != nil && move.To == self && slices.Index(status.Holders, self) != move.Seat
}

// ConditionOf sums up a replica's status for planning.
func ConditionOf(s replica.Status) control.Condition {
	switch {
	case s.Phase != membership.Serving:
		return control.Absent
	case s.Settled:
		return control.Settled
	}
	return control.Serving
}

// sendReport lets the reports that it relays wait for each other.
func (s *steering) sendReport(to cluster.NodeID, report *control.Report) {
	send := s.node.outbox.send
	if report.Node != s.node.config.ID {
		send = s.node.outbox.sendWithTick
	}
	send(to, func(dst []byte) []byte { return report.Append(append(dst, reportItem)) })
}

// controlLeader returns zero unless this node has a control replica that has seen a working leader lately.
func (s *steering) controlLeader() cluster.NodeID {
	if r := s.node.Replica(cluster.Control); r != nil {
		return r.Leader()
	}
	return 0
}

func (s *steering) receiveReport(from cluster.NodeID, report control.Report) {
	n, leader, firstHand := s.node, s.controlLeader(), from == report.Node
	if leader == 0 {
		if report.MapVersion > n.Map().Version {
			n.shareMap(from) // like any frame, it gets the newer map back, from which a resume should go on
		}
		return
	}
	if firstHand {
		n.outbox.sendWithTick(from, func(dst []byte) []byte { return append(dst, relayedItem) })
	}
	if leader == n.config.ID {
		if len(s.inbox) < 4*control.MaxNodes { // more means that planning is held up
			s.inbox = append(s.inbox, report)
		}
	} else if firstHand {
		s.sendReport(leader, &report)
	}
}

func (s *steering) reportRelayed() {
	s.node.founding.control.Store(true)
	s.answeredAt = s.node.config.Host.Now()
}

func (s *steering) startPlanning() {
	n, h := s.node, s.node.config.Host
	if s.controlLeader() != n.config.ID {
		s.controller, s.inbox, s.pleas = nil, nil, nil
		return
	}
	if s.planning || n.Map().Provisional() && !n.founding.allowed.Load() { // only init knows whether to found a standby
		return
	}
	if s.controller == nil {
		s.controller = control.NewController(cmp.Or(n.config.ReplaceAfter, control.DefaultReplaceAfter))
	}
	p := plan{s.controller, h.Now(), n.Map(), s.inbox, s.pleas, n.founding.standby.Load()}
	s.planning, s.inbox, s.pleas = true, nil, nil
	h.Go(host.Stream, func() {
		next := p.nextMap(h)
		h.After(0, func() {
			if s.planning = false; next != nil {
				_ = n.ProposeMap(next) // a lost proposal is planned again
			}
		})
	})
}

// A plan is what a planning job is given.
type plan struct {
	controller *control.Controller
	now        time.Duration
	layout     *cluster.Map
	reports    []control.Report
	pleas      []cluster.Plea
	standby    bool // what a cluster that has no id yet is to be
}

// nextMap returns nil if nothing should change.
func (p plan) nextMap(h host.Host) *cluster.Map {
	for _, report := range p.reports {
		p.controller.Observe(p.now, report)
	}
	m := p.layout
	next := cmp.Or(control.Grant(m, p.pleas, h.Wall()), p.controller.Next(p.now, m))
	if m.Provisional() {
		next = cmp.Or(next, m.Next())
		next.ID = fmt.Sprintf("%016x", h.Rand())
		if p.standby {
			next.Coverage = coverage.NewStandby()
		}
	}
	return next
}
