package node

import (
	"context"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

// LogEnd returns an entry of a shard's log up to which it holds every acknowledged event.
func (o Operator) LogEnd(ctx context.Context, id cluster.ShardID) (end uint64, err error) {
	err = o.readLog(ctx, id, func(v inspect.View) error {
		end = v.LogEnd()
		return nil
	})
	return end, err
}

// Outranked returns the positions of the events whose amount or member loses to a copy in the log up to an entry.
func (o Operator) Outranked(ctx context.Context, id cluster.ShardID, through uint64, events []event.Event) (positions []int, err error) {
	behind, agreed := false, o.AgreedTime()
	err = o.read(ctx, id, false, func(v inspect.View) (err error) {
		if behind = v.LogEnd() < through; !behind {
			positions, err = v.Outranked(ctx, through, agreed, events)
		}
		return err
	})
	if behind {
		err = o.readLog(ctx, id, func(v inspect.View) (err error) {
			positions, err = v.Outranked(ctx, through, agreed, events)
			return err
		})
	}
	return positions, err
}
