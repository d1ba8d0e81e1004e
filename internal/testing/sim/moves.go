package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/replica"
)

var mapFaults = []fault{drain, drain, makeZombie, forceMove, forceMove, callOffMoves}

// someFault picks a fault for one machine.
func (sab *saboteur) someFault() fault {
	if sab.Handovers && sab.chance(0.6) {
		return failInHandover
	}
	if sab.Ruin && sab.chance(0.5) {
		return spoilDisk
	}
	if sab.Moves && sab.chance(0.5) {
		return pick(sab, mapFaults...)
	}
	return pick(sab, machineFaults...)
}

// An operator changes the map and the features, erases keys and accepts risks.
type operator struct{ *world }

// changeMap has each control seat try once to commit an edit of its own map, which may be old.
func (op *operator) changeMap(edit func(next *cluster.Map)) {
	for _, m := range op.machines {
		if proposer := m.node; m.up() && proposer.Replica(cluster.Control) != nil {
			m.host.After(0, func() {
				next := proposer.Map().Next()
				edit(next)
				_ = proposer.ProposeMap(next) // like any proposal, it may be lost
			})
		}
	}
}

// drain skips the checks that an operator's request gets, since a fault may strike just after them.
func drain(m *machine) func() {
	return toggle(m, "draining", func(on bool) {
		m.w.operator.changeMap(func(next *cluster.Map) {
			next.Node(m.id).Leaving = cluster.Staying
			if on {
				next.Node(m.id).Leaving = cluster.Draining
			}
		})
	})
}

// makeZombie moves a node's seats away while it can't hear of that, so that it returns believing that it holds them.
func makeZombie(m *machine) func() {
	wake, undrain := pick(m.w, pause, isolate, isolateOneWay, kill)(m), drain(m)
	return func() {
		wake()
		undrain()
	}
}

// forceMove sends a seat to a node, however well the shard or the node is.
func forceMove(m *machine) func() {
	w := m.w
	shards := w.newestMap().Shards
	id, seat := pick(w, cluster.Control, shards[0].ID, pick(w, shards...).ID), w.rng.IntN(w.Seats)
	w.operator.moveSeat(id, seat, m.id)
	return func() {}
}

func (op *operator) moveSeat(id cluster.ShardID, seat int, to cluster.NodeID) {
	op.note("seat %d of shard %d is sent to n%d", seat, id, to)
	op.changeMap(func(next *cluster.Map) {
		if s := next.Shard(id); s != nil && s.Move == nil && !slices.Contains(s.Seats, to) {
			s.Move = &cluster.Move{Seat: seat, To: to}
		}
	})
}

// beginHandover starts a move, and returns at some moment around the one when its seat changes hands.
func (op *operator) beginHandover() {
	forceMove(pick(op, op.machines...))
	steady := func(m *machine) bool {
		return !slices.ContainsFunc(m.node.Status().Shards, func(s replica.Status) bool { return s.Applied > 0 && !s.Settled })
	}
	for limit := op.Now() + op.upTo(5*time.Second); op.Now() < limit && op.everyMachine(steady); {
		op.Run(time.Millisecond)
	}
	op.Run(op.upTo(pick(op, time.Millisecond, 100*time.Millisecond)))
}

// callOffMoves abandons moves at any stage, even once the seat has changed hands.
func callOffMoves(m *machine) func() {
	m.w.note("all moves are called off")
	m.w.operator.changeMap(func(next *cluster.Map) {
		for _, s := range next.AllShards() {
			s.Move = nil
		}
	})
	return func() {}
}

// newestMap returns the latest that a running node has seen.
func (w *world) newestMap() *cluster.Map {
	newest := w.layout
	for _, m := range w.machines {
		if m.up() && m.node.Map().Version > newest.Version {
			newest = m.node.Map()
		}
	}
	return newest
}

// inPlace reports that a running node has the newest map, no replica but those that the map gives it, and none that is moving.
func (m *machine) inPlace() bool {
	newest := m.w.newestMap()
	for id, s := range newest.AllShards() {
		held := m.node.Replica(id) != nil
		if held != slices.Contains(s.Nodes(), m.id) || held && s.Move != nil {
			return false
		}
	}
	return m.node.Map().Version == newest.Version
}

// atRest reports that the controller has nothing left to do.
func (w *world) atRest() bool {
	return control.Plan(w.newestMap(), w, func(cluster.NodeID) bool { return false }) == nil
}

// Presence implements control.Health.
func (w *world) Presence(id cluster.NodeID) control.Presence {
	if w.machines[id-1].up() {
		return control.Up
	}
	return control.Away
}

// Condition implements control.Health.
func (w *world) Condition(id cluster.NodeID, of cluster.ShardID) control.Condition {
	if m := w.machines[id-1]; m.up() && m.node.Replica(of) != nil {
		return node.ConditionOf(m.node.Replica(of).Status())
	}
	return control.Absent
}

// FreeBytes implements control.Health. A world is at rest only once all its disks have room again.
func (*world) FreeBytes(cluster.NodeID) (free int64, known bool) { return 0, false }

// ShardBytes implements control.Health.
func (*world) ShardBytes(cluster.ShardID) int64 { return 0 }
