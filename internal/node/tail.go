package node

import (
	"context"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/inspect"
)

// Tail emits the later events of the local replica's log, which by then holds every acknowledged one.
func (o Operator) Tail(ctx context.Context, id cluster.ShardID, q inspect.TailQuery, emit func([]byte) error) (end inspect.TailEnd, err error) {
	if err := o.completeThrough(ctx, id, q.After); err != nil {
		return end, err
	}
	err = o.read(ctx, id, false, func(v inspect.View) (err error) {
		v.ReleaseRuns()
		end, err = v.Tail(ctx, q, emit)
		return err
	})
	return end, err
}
