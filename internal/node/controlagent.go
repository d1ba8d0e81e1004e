package node

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node/peer"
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

type controlAgent struct {
	node                  *Node
	reportedAt, plannedAt time.Duration

	relay      int // how many relays the node has given up on
	answeredAt time.Duration
	inbox      []control.Report
	requests   []cluster.ChangeRequest
	controller *control.Controller // nil unless this node leads; a planning job has it to itself
	planning   bool

	foundAs atomic.Pointer[control.Founding] // nil for an ordinary cluster
}

func (a *controlAgent) open(n *Node) {
	a.node = n
	n.mail.Handle(peer.ReportItem, a.decodeReport)
	n.mail.HandleBare(peer.RelayedItem, a.reportRelayed)
	n.mail.Handle(peer.ChangeRequestItem, a.decodeChangeRequest)
}

// tick reports whether it was time to plan, as it is a few times a second on every node.
func (a *controlAgent) tick() (planned bool) {
	n := a.node
	now, m := n.config.Host.Now(), n.Map()
	if !m.Founded && n.leaderOf(cluster.Control) != 0 {
		n.maps.Founding.NoteControlLeader()
	}
	if now-a.reportedAt >= reportChangesEvery && (!m.Founded || a.hasMove()) {
		a.reportedAt = now
		a.report(m, now)
	}
	if planned = now-a.plannedAt >= planEvery+time.Duration(len(m.Nodes))*planEveryPerNode; planned {
		a.plannedAt = now
		a.startPlanning()
	}
	return planned
}

// reportOnTheSecond has all nodes report together, as far as their clocks agree, so that a relay wakes once for many.
func (a *controlAgent) reportOnTheSecond() {
	n := a.node
	if n.closed {
		return
	}
	h := n.config.Host
	a.report(n.Map(), h.Now())
	now := time.UnixMilli(h.Wall())
	h.After(now.Add(control.ReportEvery).Round(control.ReportEvery).Sub(now), a.reportOnTheSecond)
}

func (a *controlAgent) hasMove() bool {
	l := a.node.layout.Load()
	return slices.ContainsFunc(l.list, func(r *replica.Replica) bool { return l.Shard(r.Shard()).Move != nil })
}

// report says nothing while the disk fails or hangs, so that such a node gets no seats and in time loses its own.
func (a *controlAgent) report(m *cluster.Map, now time.Duration) {
	n := a.node
	if !n.wal.Healthy() || n.maps.AwaitsMap() {
		return
	}
	report := control.Report{Node: n.config.ID, MapVersion: m.Version, NearlyFull: n.wal.NearlyFull(), HasAddrs: n.config.AddrOf != nil}
	if len(n.kept.Paths()) == 0 { // a kept log will go
		report.FreeBytes = n.wal.Space.Free()
	}
	for _, member := range m.Nodes {
		if report.HasAddrs && n.config.AddrOf(&member) != member.Addr {
			report.Moved = append(report.Moved, control.Address{Node: member.ID, Addr: n.config.AddrOf(&member)})
		}
		if member.Leaving == cluster.Removing && a.reliesOn(m, member.ID) {
			report.ReliesOn = append(report.ReliesOn, member.ID)
		}
	}
	for _, r := range n.replicas() {
		if status := r.Status(); status.Phase == membership.Serving && !servesAnotherSeat(n.config.ID, m.Shard(r.Shard()), status) {
			report.Shards = append(report.Shards, control.Holding{Shard: r.Shard(), Condition: ConditionOf(status), Bytes: status.Bytes()})
		}
	}
	a.answeredAt = cmp.Or(a.answeredAt, now)
	if now-a.answeredAt > relayPatience {
		a.relay, a.answeredAt = a.relay+1, now
	}
	a.sendReport(a.relayIn(m), &report)
}

func (a *controlAgent) relayIn(m *cluster.Map) cluster.NodeID {
	return m.Control.Seats[(int(a.node.config.ID)+a.relay)%len(m.Control.Seats)]
}

// reliesOn reports whether a resume of a shard that the map puts here may wait for another node.
func (a *controlAgent) reliesOn(m *cluster.Map, other cluster.NodeID) bool {
	n := a.node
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
func ConditionOf(a replica.Status) control.Condition {
	switch {
	case a.Phase != membership.Serving:
		return control.Absent
	case a.Settled:
		return control.Settled
	}
	return control.Serving
}

// sendReport lets the reports that it relays wait for each other.
func (a *controlAgent) sendReport(to cluster.NodeID, report *control.Report) {
	send := a.node.mail.Send
	if report.Node != a.node.config.ID {
		send = a.node.mail.SendWithTick
	}
	send(to, func(dst []byte) []byte { return report.Append(append(dst, peer.ReportItem)) })
}

func (a *controlAgent) decodeReport(from peer.Sender, item codec.Reader) (take func(), _ error) {
	report, err := control.DecodeReport(item.Rest())
	return func() { a.receiveReport(from.ID, report) }, err
}

func (a *controlAgent) receiveReport(from cluster.NodeID, report control.Report) {
	n, leader, firstHand := a.node, a.node.leaderOf(cluster.Control), from == report.Node
	if leader == 0 {
		if report.MapVersion > n.Map().Version {
			n.maps.Share(from) // like any frame, it gets the newer map back, from which a resume should go on
		}
		return
	}
	if firstHand {
		n.mail.SendWithTick(from, peer.Bare(peer.RelayedItem))
	}
	if leader == n.config.ID {
		if len(a.inbox) < 4*control.MaxNodes { // more means that planning is held up
			a.inbox = append(a.inbox, report)
		}
	} else if firstHand {
		a.sendReport(leader, &report)
	}
}

func (a *controlAgent) reportRelayed(peer.Sender) {
	a.node.maps.Founding.NoteControlLeader()
	a.answeredAt = a.node.config.Host.Now()
}

func (a *controlAgent) startPlanning() {
	n, h := a.node, a.node.config.Host
	if n.leaderOf(cluster.Control) != n.config.ID {
		a.controller, a.inbox, a.requests = nil, nil, nil
		return
	}
	if a.planning || n.Map().Provisional() && !n.maps.Founding.Allowed() { // only init knows whether to found a standby
		return
	}
	if a.controller == nil {
		a.controller = control.NewController(cmp.Or(n.config.ReplaceAfter, control.DefaultReplaceAfter))
	}
	p := plan{a.controller, h.Now(), n.Map(), a.inbox, a.requests, 0, cmp.Or(a.foundAs.Load(), &control.Founding{}), n.config.StaysRetired}
	if n.uptime.Doubt(n.Map()) == 0 { // or else the cluster's own outage would pass for a standby's silence
		p.silentSince = n.uptime.Known.Until - region.SilentFor
	}
	a.planning, a.inbox, a.requests = true, nil, nil
	h.Go(host.Stream, func() {
		next := p.nextMap(h)
		h.After(0, func() {
			if a.planning = false; next != nil {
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
	requests   []cluster.ChangeRequest
	// silentSince is when a standby that is to be forgotten last spoke, at the latest.
	silentSince  int64
	founding     *control.Founding // for a cluster that has no id yet
	staysRetired bool
}

// nextMap returns nil if nothing should change.
func (p plan) nextMap(h host.Host) *cluster.Map {
	for _, report := range p.reports {
		p.controller.Observe(p.now, report)
	}
	m := p.layout
	if next := control.LeaveRetiredVersion(m); next != nil && !m.Provisional() && !p.staysRetired {
		return next
	}
	next := cmp.Or(control.Grant(m, p.requests, h.Wall()), p.controller.Next(p.now, m), control.ForgetStandbys(m, p.silentSince),
		control.Regroup(m, h.Wall()))
	if m.Provisional() {
		next = cmp.Or(next, m.Next())
		p.founding.Begin(next, fmt.Sprintf("%016x", h.Rand()), h.Wall())
	}
	return next
}
