package main

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/membership"
)

// A nodeReport says how far a node's departure has got.
type nodeReport struct {
	Name    string            `json:"name"`
	Member  bool              `json:"member"`
	Leaving cluster.Departure `json:"leaving,omitempty"`
	Seats   int               `json:"seats"`
	// Needed says that it holds nothing, but that a shard may yet wait for it after a reboot.
	Needed bool `json:"needed,omitempty"`
	// KeepFolder says that it has left, and may have the only copy of events that an accepted risk lost.
	KeepFolder bool `json:"keep_folder,omitempty"`
}

func (r nodeReport) emptied() bool { return !r.Member || r.Leaving == cluster.Draining && r.Seats == 0 }

func (r nodeReport) underWay() bool { return r.Needed || r.Leaving != cluster.Staying && !r.emptied() }

func (r nodeReport) String() string {
	switch seats := english.Plural(r.Seats, "seat", ""); {
	case r.Needed:
		return r.Name + " has handed over its seats, but is needed until their shards have saved that."
	case r.KeepFolder:
		return r.Name + " is no longer a member. Stop its process, but keep its data folder: " +
			"it may have the only copy of events that an accepted risk lost. The runbook \"When a shard waits\" says how to load them."
	case !r.Member:
		return r.Name + " is no longer a member. Stop its process, and delete its data folder."
	case r.underWay():
		return fmt.Sprintf("%s is leaving, and still holds %s.", r.Name, seats)
	case r.Leaving == cluster.Draining:
		return r.Name + " is drained, and can be stopped."
	default:
		return fmt.Sprintf("%s is staying, and holds %s.", r.Name, seats)
	}
}

// A leaver follows the node that a change is about, from the map that accepted it.
type leaver struct {
	admin.NodeChange
	id   cluster.NodeID // zero if it had gone by then
	held []cluster.ShardID
}

func newLeaver(change admin.NodeChange, m *cluster.Map) leaver {
	l := leaver{NodeChange: change}
	if n := m.NodeNamed(change.Name); n != nil {
		l.id = n.ID
	}
	for id, s := range m.AllShards() {
		if slices.Contains(s.Nodes(), l.id) {
			l.held = append(l.held, id)
		}
	}
	return l
}

var departureWords = map[cluster.Departure]string{
	cluster.Staying: "is staying", cluster.Draining: "is to be drained and stay a member", cluster.Removing: "is to be removed",
}

// report fails once the map has another aim for the node than the change had.
func (l leaver) report(m *cluster.Map) (nodeReport, error) {
	n := m.NodeNamed(l.Name)
	var instead string
	switch {
	case n == nil && l.Departure() == cluster.Removing:
		return nodeReport{Name: l.Name, KeepFolder: m.HasOpenLoss()}, nil
	case n == nil:
		instead = "is no longer a member"
	case n.Leaving != l.Departure():
		instead = departureWords[n.Leaving]
	case m.NodeNamed(l.With) != nil && n.Heir != m.NodeNamed(l.With).ID:
		instead = "is to be removed without " + l.With + " taking its place"
	default:
		return nodeReport{Name: l.Name, Member: true, Leaving: n.Leaving, Seats: control.SeatsHeld(m)[n.ID]}, nil
	}
	return nodeReport{}, fmt.Errorf("the %s was called off by another change: %s %s", l.Action, l.Name, instead)
}

// isNeeded reports false only if a status, which may be nil, shows that no resume would wait for a node that m has emptied.
// The map records a move as soon as the new holder serves, which is before the shard's own log has let the old one go.
func (l leaver) isNeeded(m *cluster.Map, s *admin.Status) bool {
	if s == nil || slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Name == l.Name && n.Leaving != l.Departure() }) {
		return true
	}
	isLeaver := func(id cluster.NodeID) bool { return id == l.id || l.id == 0 && id <= m.LastNode && m.Node(id) == nil }
	for _, shard := range s.AllShards() {
		holders := slices.DeleteFunc(shard.Replicas, func(r admin.ReplicaStatus) bool { return !slices.Contains(shard.Seats, r.Node) })
		if slices.ContainsFunc(holders, func(r admin.ReplicaStatus) bool { return slices.ContainsFunc(r.ReliesOn, isLeaver) }) {
			return true
		}
		open := slices.DeleteFunc(holders, func(r admin.ReplicaStatus) bool { return r.Phase == membership.Opening })
		if slices.Contains(l.held, shard.ID) && len(open) < cluster.Majority(len(shard.Seats)) {
			return true
		}
	}
	return false
}
