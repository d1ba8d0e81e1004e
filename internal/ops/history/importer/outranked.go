package importer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/history/transfer"
)

var errOutranked = errors.New("the cluster has this id and time with a lesser amount or member, which goes on counting in its place")

// earlierCopies stands for what the cluster held before the import, so that the import's own rows don't outrank each other.
type earlierCopies struct {
	layout  *cluster.Map
	sender  *sender
	valued  []*feature.Feature // those that take an amount or a member from a copy
	logEnds []uint64           // by shard
	turns   []atomic.Uint32    // by shard; they move on from a replica that fails
}

// findEarlierCopies asks where the logs end, unless an interrupted run has.
func findEarlierCopies(ctx context.Context, r *run, logEnds []uint64) (*earlierCopies, error) {
	m := r.cluster.Map
	c := &earlierCopies{layout: m, sender: r.sender, logEnds: logEnds, turns: make([]atomic.Uint32, len(m.Shards))}
	c.valued = slices.DeleteFunc(slices.Clone(m.Features.Features), func(f *feature.Feature) bool { return f.Of == "" })
	if len(c.valued) == 0 || len(logEnds) == len(m.Shards) {
		return c, nil
	}
	c.logEnds = make([]uint64, len(m.Shards))
	group, ctx := errgroup.WithContext(ctx)
	for shard := range m.Shards {
		group.Go(func() error {
			return c.ask(ctx, cluster.ShardID(shard), func(node transfer.Client, from transfer.AnyReplica) (err error) {
				c.logEnds[shard], err = node.LogEnd(ctx, from)
				return err
			})
		})
	}
	return c, group.Wait()
}

func (c *earlierCopies) ask(ctx context.Context, shard cluster.ShardID, ask func(transfer.Client, transfer.AnyReplica) error) error {
	return c.sender.onAnyNode(ctx, "the question about earlier copies", func(node transfer.Client) error {
		turn := c.turns[shard].Load()
		err := ask(node, transfer.AnyReplica{Shard: shard, Turn: turn})
		if err != nil {
			c.turns[shard].CompareAndSwap(turn, turn+1)
		}
		return err
	})
}

// An inquiry gathers the rows of a batch that an earlier copy could outrank, for the shards of those counters.
type inquiry struct {
	*earlierCopies
	questions [][]question // by shard

	event event.Event
	parts []cluster.Part
	slim  []byte
}

// A question is events for one shard, and the batch's rows that they came from.
type question struct {
	events *transfer.Chunk
	rows   []int
}

func (c *earlierCopies) newInquiry() *inquiry {
	return &inquiry{earlierCopies: c, questions: make([][]question, len(c.layout.Shards))}
}

func (q *inquiry) add(row int, encoded []byte) {
	e := &q.event
	_ = e.Decode(encoded) // it has just been encoded
	var families event.FamilyMask
	for _, f := range q.valued {
		if f.Takes(e.Type) && e.Present()&f.Needs == f.Needs {
			families |= 1 << f.Slot
		}
	}
	q.parts = q.layout.SplitFamilies(q.parts[:0], e, families)
	for _, part := range q.parts {
		list := q.questions[part.Shard]
		if len(list) == 0 || list[len(list)-1].events.Size() > transfer.MaxChunk/2 {
			list = append(list, question{events: transfer.NewChunk(0)})
			q.questions[part.Shard] = list
		}
		last := &list[len(list)-1]
		q.slim = e.AppendSlim(q.slim[:0], q.layout.Features.Needs(part.Families))
		last.events.Add(q.slim)
		last.rows = append(last.rows, row)
	}
}

// outranked returns the rows that lose on some counter, in order.
func (q *inquiry) outranked(ctx context.Context) (rows []int, _ error) {
	for shard, list := range q.questions {
		for _, question := range list {
			var positions []uint64
			err := q.ask(ctx, cluster.ShardID(shard), func(node transfer.Client, from transfer.AnyReplica) (err error) {
				positions, err = node.Outranked(ctx, from, q.logEnds[shard], question.events)
				return err
			})
			if err != nil {
				return nil, err
			}
			for _, position := range positions {
				rows = append(rows, question.rows[position])
			}
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows), nil
}
