package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/cluster/control"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/request/wire"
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

	proposeAgainAfter = 100 * time.Millisecond
)

type steering struct {
	reportedAt, plannedAt time.Duration // the ticker's

	mu         sync.Mutex
	relay      int // how many relays the node has given up on
	answeredAt time.Duration
	inbox      []control.Report
	pleas      []cluster.Plea
	controller *control.Controller // nil unless this node leads; a planning job has it to itself
	planning   bool
}

func (n *Node) steer() {
	s, now, m := &n.steering, n.config.Host.Now(), n.Map()
	if !m.Founded && n.controlLeader() != 0 {
		n.founding.control.Store(true)
	}
	if now-s.reportedAt >= reportChangesEvery && (!m.Founded || n.hasMove()) {
		s.reportedAt = now
		n.report(m, now)
	}
	if now-s.plannedAt >= planEvery+time.Duration(len(m.Nodes))*planEveryPerNode {
		s.plannedAt = now
		n.startPlanning()
	}
}

// reportOnTheSecond has all nodes report together, as far as their clocks agree, so that a relay wakes once for many.
func (n *Node) reportOnTheSecond() {
	if n.closed.Load() {
		return
	}
	h := n.config.Host
	n.report(n.Map(), h.Now())
	now := time.UnixMilli(h.Wall())
	h.After(now.Add(control.ReportEvery).Round(control.ReportEvery).Sub(now), n.reportOnTheSecond)
}

func (n *Node) hasMove() bool {
	l := n.layout.Load()
	return slices.ContainsFunc(l.list, func(r *replica.Locked) bool { return l.Shard(r.Shard).Move != nil })
}

// report says nothing while the disk can't take writes, so that such a node gets no seats and in time loses its own.
func (n *Node) report(m *cluster.Map, now time.Duration) {
	if n.journal.refusal(n.journal.current.Load()) == wire.DiskFailure {
		return
	}
	report := control.Report{Node: n.config.ID, MapVersion: m.Version}
	for _, r := range n.replicas() {
		if status := r.Status(); status.Phase == membership.Serving && !n.servesAnotherSeat(m.Shard(r.Shard), status) {
			report.Shards = append(report.Shards, control.Holding{Shard: r.Shard, Condition: ConditionOf(status)})
		}
	}
	s := &n.steering
	s.mu.Lock()
	s.answeredAt = cmp.Or(s.answeredAt, now)
	if now-s.answeredAt > relayPatience {
		s.relay, s.answeredAt = s.relay+1, now
	}
	relay := m.Control.Seats[(int(n.config.ID)+s.relay)%len(m.Control.Seats)]
	s.mu.Unlock()
	if m.Founded || n.founding.control.Load() {
		n.sendReport(relay, &report)
		return
	}
	for _, seat := range m.Control.Seats { // any of them may be waiting to hear from this node
		n.sendReport(seat, &report)
	}
}

// servesAnotherSeat reports that a seat is moving here, while the replica has yet to give up the one that it had.
func (n *Node) servesAnotherSeat(placement *cluster.Shard, status replica.Status) bool {
	move := placement.Move
	return move != nil && move.To == n.config.ID && slices.Index(status.Holders, n.config.ID) != move.Seat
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
func (n *Node) sendReport(to cluster.NodeID, report *control.Report) {
	n.post(to, report.Node != n.config.ID, func(dst []byte) []byte { return report.Append(append(dst, reportItem)) })
}

// controlLeader returns zero unless this node has a control replica that has seen a working leader lately.
func (n *Node) controlLeader() cluster.NodeID {
	if r := n.Replica(cluster.Control); r != nil {
		return r.Leader()
	}
	return 0
}

func (n *Node) receiveReport(from cluster.NodeID, data []byte) error {
	report, err := control.DecodeReport(data)
	leader, firstHand := n.controlLeader(), from == report.Node
	if leader == 0 && report.MapVersion > n.Map().Version {
		n.shareMap(from) // like any frame, it gets the newer map back, from which a resume should go on
	}
	if err != nil || leader == 0 {
		return err
	}
	if firstHand {
		n.post(from, true, func(dst []byte) []byte { return append(dst, relayedItem) })
	}
	if s := &n.steering; leader == n.config.ID {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.inbox) < 4*control.MaxNodes { // more means that planning is held up
			s.inbox = append(s.inbox, report)
		}
	} else if firstHand {
		n.sendReport(leader, &report)
	}
	return nil
}

func (n *Node) reportRelayed() {
	n.founding.control.Store(true)
	n.steering.mu.Lock()
	defer n.steering.mu.Unlock()
	n.steering.answeredAt = n.config.Host.Now()
}

func (n *Node) startPlanning() {
	s, leading := &n.steering, n.controlLeader() == n.config.ID
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !leading:
		s.controller, s.inbox, s.pleas = nil, nil, nil
	case !s.planning:
		if s.controller == nil {
			s.controller = control.NewController(cmp.Or(n.config.ReplaceAfter, control.DefaultReplaceAfter))
		}
		controller := s.controller
		s.planning = true
		n.config.Host.Go(host.Stream, func() { n.plan(controller) })
	}
}

func (n *Node) plan(controller *control.Controller) {
	s, now := &n.steering, n.config.Host.Now()
	s.mu.Lock()
	reports, pleas := s.inbox, s.pleas
	s.inbox, s.pleas = nil, nil
	s.mu.Unlock()
	for _, report := range reports {
		controller.Observe(now, report)
	}
	m := n.Map()
	next := cmp.Or(control.Grant(m, pleas, n.config.Host.Wall()), controller.Next(now, m))
	if m.Provisional() {
		next = cmp.Or(next, m.Next())
		next.ID = fmt.Sprintf("%016x", n.config.Host.Rand())
	}
	if next != nil {
		_ = n.ProposeMap(next) // a lost proposal is planned again
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planning = false
}

var errUncommitted = errors.New("the control shard hasn't committed the change, though it still may; it needs a majority")

// ChangeMap proposes what change makes of the newest map, until change returns nil or an error. It blocks.
func (n *Node) ChangeMap(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
	for {
		next, err := change(n.Map())
		if next == nil || err != nil {
			return err
		}
		if ctx.Err() != nil {
			return errUncommitted
		}
		if err := n.ProposeMap(next); err != nil {
			return err
		}
		time.Sleep(proposeAgainAfter)
	}
}
