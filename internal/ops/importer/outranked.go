package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

var errOutranked = errors.New("the cluster has this event with an earlier time, a lesser amount or member, or another revision, and that copy goes on counting in its place")

// earlierCopies stands for what the cluster held before the import, so that the import's own rows don't outrank each other.
type earlierCopies struct {
	layout  *cluster.Map
	sender  *transfer.Sender
	valued  []*feature.Feature                 // those that tell copies apart
	logEnds []uint64                           // by shard id
	turns   map[cluster.ShardID]*atomic.Uint32 // they move on from a replica that fails
	heirs   atomic.Pointer[earlierCopies]      // nil until a shard has retired
}

func newEarlierCopies(m *cluster.Map, sender *transfer.Sender) *earlierCopies {
	c := &earlierCopies{layout: m, sender: sender, turns: map[cluster.ShardID]*atomic.Uint32{}}
	for _, s := range m.Shards {
		c.turns[s.ID] = new(atomic.Uint32)
	}
	c.valued = slices.DeleteFunc(slices.Clone(m.Features.Features), func(f *feature.Feature) bool { return !f.TellsCopiesApart() })
	return c
}

// heirsOf returns what stands for a shard that has retired. Its heirs have logged its copies among the import's own,
// so their whole logs count.
func (c *earlierCopies) heirsOf(ctx context.Context, retired cluster.ShardID) (*earlierCopies, error) {
	if known := c.heirs.Load(); known != nil && known.layout.Shard(retired) == nil {
		return known, nil
	}
	view, err := c.sender.View(ctx)
	if err != nil {
		return nil, err
	}
	m := view.Map
	if m.Shard(retired) != nil {
		return nil, fmt.Errorf("shard %d is said to have retired, but the cluster still has it", retired)
	}
	heirs := newEarlierCopies(m, c.sender)
	heirs.logEnds = slices.Repeat([]uint64{math.MaxUint64}, int(m.Shards[len(m.Shards)-1].ID)+1)
	c.heirs.Store(heirs)
	return heirs, nil
}

// findEarlierCopies asks where the logs end, unless an interrupted run has.
func findEarlierCopies(ctx context.Context, r *run, logEnds []uint64) (*earlierCopies, error) {
	m := r.cluster.Map
	c, ids := newEarlierCopies(m, r.sender), int(m.Shards[len(m.Shards)-1].ID)+1
	if c.logEnds = logEnds; len(c.valued) == 0 || len(logEnds) == ids {
		return c, nil
	}
	c.logEnds = make([]uint64, ids)
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range m.Shards {
		group.Go(func() error {
			err := c.ask(ctx, s.ID, func(node transfer.Client, from transfer.AnyReplica) (err error) {
				c.logEnds[s.ID], err = node.LogEnd(ctx, from)
				return err
			})
			if hasRetired(err) { // its heirs will be asked instead
				return nil
			}
			return err
		})
	}
	return c, group.Wait()
}

func hasRetired(err error) bool { return rpc.AnswerIn(err).Status == http.StatusGone }

func (c *earlierCopies) ask(ctx context.Context, shard cluster.ShardID, ask func(transfer.Client, transfer.AnyReplica) error) error {
	return c.sender.OnAnyNode(ctx, "the question about earlier copies", func(node transfer.Client) error {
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
	questions map[cluster.ShardID][]question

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
	return &inquiry{earlierCopies: c, questions: map[cluster.ShardID][]question{}}
}

func (q *inquiry) add(row int, encoded []byte) {
	e := &q.event
	_ = e.Decode(encoded) // it has just been encoded

	e.Version = q.layout.Features.Version // tells a shard by which ranges it was chosen
	var groups event.GroupMask
	for _, f := range q.valued {
		if f.Takes(e.Type) && f.Lacks(e) == 0 && f.FilterStopping(e) == nil || f.Group.Withdrawn(e) != 0 && f.Group.HasKey(e) {
			groups |= 1 << f.Slot
		}
	}
	q.parts = q.layout.SplitGroups(q.parts[:0], e, groups)
	for _, part := range q.parts {
		list := q.questions[part.Shard]
		if len(list) == 0 || list[len(list)-1].events.Size() > transfer.MaxChunk/2 {
			list = append(list, question{events: transfer.NewChunk(0)})
			q.questions[part.Shard] = list
		}
		last := &list[len(list)-1]
		q.slim = e.AppendSlim(q.slim[:0], q.layout.Features.Needs(part.Groups))
		last.events.Add(q.slim)
		last.rows = append(last.rows, row)
	}
}

// outranked returns the rows that lose on some counter, in order.
func (q *inquiry) outranked(ctx context.Context) (rows []int, _ error) {
	for shard, list := range q.questions {
		for _, question := range list {
			var positions []uint64
			err := q.ask(ctx, shard, func(node transfer.Client, from transfer.AnyReplica) (err error) {
				positions, err = node.Outranked(ctx, from, q.logEnds[shard], question.events)
				return err
			})
			if hasRetired(err) {
				positions, err = q.askHeirs(ctx, shard, question)
			}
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

// askHeirs puts a question to the shards that have a retired one's keys.
func (q *inquiry) askHeirs(ctx context.Context, retired cluster.ShardID, asked question) (positions []uint64, _ error) {
	heirs, err := q.heirsOf(ctx, retired)
	if err != nil {
		return nil, err
	}
	again, position := heirs.newInquiry(), 0
	for encoded := range asked.events.Events() {
		again.add(position, encoded)
		position++
	}
	losers, err := again.outranked(ctx)
	for _, loser := range losers {
		positions = append(positions, uint64(loser))
	}
	return positions, err
}
