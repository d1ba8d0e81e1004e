package node

import (
	"context"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
)

// An Operator is a node as other threads use it. Its calls post to the loop and wait, so the simulator can't make them.
type Operator struct{ node *Node }

// Operator returns the node's blocking calls.
func (n *Node) Operator() Operator { return Operator{n} }

func (o Operator) loop() host.Loop { return o.node.config.Host }

// Map is the Node's.
func (o Operator) Map() *cluster.Map { return o.node.Map() }

// Memory returns what the node has for its counters.
func (o Operator) Memory() int64 { return o.node.config.Memory }

// MostSeats is its Config's.
func (o Operator) MostSeats() int { return o.node.config.MostSeats() }

// readyPatience is as long as the other nodes rely on one that is silent, and less than a probe's usual timeout.
const readyPatience = 750 * time.Millisecond

// Ready is the Node's, and false while the loop is held up, as it is by a frozen file system.
func (o Operator) Ready() bool { return o.holds(readyPatience, o.node.Ready) }

// Responds reports whether the loop runs within some time.
func (o Operator) Responds(patience time.Duration) bool {
	return o.holds(patience, func() bool { return true })
}

// holds asks the loop whether something is so, and reports false if that doesn't answer in time.
func (o Operator) holds(patience time.Duration, condition func() bool) bool {
	holds, _ := askWithin(o, patience, condition)
	return holds
}

func askWithin[T any](o Operator, patience time.Duration, question func() T) (_ T, answered bool) {
	answer := make(chan T, 1)
	o.loop().After(0, func() { answer <- question() })
	select {
	case value := <-answer:
		return value, true
	case <-time.After(patience):
		return *new(T), false
	}
}

// PromptStatus is Status, but waits for the loop only as long as Ready does.
func (o Operator) PromptStatus() (_ Status, answered bool) {
	return askWithin(o, readyPatience, o.node.Status)
}

// Status is the Node's.
func (o Operator) Status() Status { return host.Await(o.loop(), o.node.Status) }

// Traffic is the Node's.
func (o Operator) Traffic() traffic.Totals { return host.Await(o.loop(), o.node.Traffic) }

// Declined returns how many frames the replicas have had no room for, or zero while the loop is held up.
func (o Operator) Declined() uint64 {
	const patience = 100 * time.Millisecond
	frames, _ := askWithin(o, patience, func() uint64 { return o.node.traffic.Overloaded })
	return frames
}

// AcceptRisk is the Node's.
func (o Operator) AcceptRisk(id cluster.ShardID) error {
	return host.Await(o.loop(), func() error { return o.node.AcceptRisk(id) })
}

// HurryErasures is that of the node's replica of a shard.
func (o Operator) HurryErasures(id cluster.ShardID) error {
	return host.Await(o.loop(), func() error {
		r := o.node.Replica(id)
		if r == nil {
			return ErrNotHere
		}
		r.HurryErasures()
		return nil
	})
}

// Import logs encoded events of any age, and returns once every one of their keys has them.
func (o Operator) Import(ctx context.Context, events [][]byte) error {
	done := make(chan error, 1)
	o.loop().After(0, func() { o.node.StartImport(events, func(err error) { done <- err }) })
	return o.node.importer.Await(ctx, done)
}

// Close stops the node, and waits for its files to close. Everything that was acknowledged is on disk already.
func (o Operator) Close() error {
	const poll, patience = 5 * time.Millisecond, 5 * time.Second
	for waited := time.Duration(0); waited < patience && !host.Await(o.loop(), o.node.stop); waited += poll {
		time.Sleep(poll)
	}
	return o.await(context.Background(), func(done func(error)) { o.node.wal.Close(done) })
}

// await starts something on the loop that reports its end, and blocks until then or until ctx ends.
func (o Operator) await(ctx context.Context, start func(done func(error))) error {
	done := make(chan error, 1)
	o.loop().After(0, func() { start(func(err error) { done <- err }) })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// awaitReplica is await for a step of the node's replica of a shard.
func (o Operator) awaitReplica(ctx context.Context, id cluster.ShardID, start func(r *replica.Replica, done func(error))) error {
	return o.await(ctx, func(done func(error)) {
		if r := o.node.Replica(id); r != nil {
			start(r, done)
		} else {
			done(ErrNotHere)
		}
	})
}
