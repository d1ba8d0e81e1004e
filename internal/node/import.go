package node

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/shard"
)

const importAttempts = 6

var (
	errNewerDefinitions = errors.New("the events were encoded under definitions that this node doesn't have yet")
	errImportTimedOut   = errors.New("a shard didn't take its events in time")
)

// Import logs encoded events of any age, and returns once every one of their keys has them.
func (n *Node) Import(ctx context.Context, events [][]byte) error {
	return await(ctx, func(done func(error)) { n.StartImport(events, done) })
}

// StartImport is Import without the wait. Each event goes to its home shard's log alone, which forwards it to the rest,
// so an interrupted import leaves every event on all its keys or on none.
func (n *Node) StartImport(events [][]byte, done func(error)) {
	if n.journal.nearlyFull() {
		done(errNearlyFull)
		return
	}
	m := n.Map()
	rows := make([][]byte, len(m.Shards))
	var e event.Event
	var parts []cluster.Part
	for _, encoded := range events {
		if err := e.Decode(encoded); err != nil {
			done(err)
			return
		}
		if e.Version > m.Features.Version {
			done(errNewerDefinitions)
			return
		}
		parts = m.Split(parts[:0], &e)
		rows[parts[0].Shard] = event.AppendRow(rows[parts[0].Shard], event.Home|event.Forward, parts[0].Families, encoded)
	}
	var waiting atomic.Int64
	var failed atomic.Bool
	finish := func(taken bool) {
		if !taken {
			failed.Store(true)
		}
		switch {
		case waiting.Add(-1) > 0:
		case failed.Load():
			done(errImportTimedOut)
		default:
			done(nil)
		}
	}
	waiting.Store(1)
	for id := range rows {
		if len(rows[id]) > 0 {
			waiting.Add(1)
			offer := shard.Offer{Definitions: m.Features.Version, Whole: true, Rows: rows[id]}
			n.offerWhole(cluster.ShardID(id), offer, importAttempts, finish)
		}
	}
	finish(true)
}

func (n *Node) offerWhole(id cluster.ShardID, offer shard.Offer, attempts int, done func(taken bool)) {
	shardHost{n}.Offer(id, offer, func(taken bool) {
		if taken || attempts == 1 {
			done(taken)
		} else {
			n.offerWhole(id, offer, attempts-1, done)
		}
	})
}
