package backup

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/inspect"
)

// One thread at each end limits a stream, so a long log is read in stretches, side by side.
const usualStretchBytes, stretchesAtOnce = 16 << 20, 12

// copyLog reads one stretch to learn how many entries make one, and then so many at a time.
func (w *Writer) copyLog(ctx context.Context, r *round, shard cluster.ShardID, q inspect.TailQuery, atOnce int) (err error) {
	ends := make([]inspect.TailEnd, max(q.Bytes/w.stretchBytes, 1))
	q.Bytes = min(q.Bytes, w.stretchBytes)
	ends[0], err = w.copyStretch(ctx, r, shard, q)
	switch {
	case err != nil:
		return err
	case !r.fromStart && !w.last.isContinuedBy(shard, ends[0]):
		return errWentBack
	case q.After > 0 && ends[0].Declared > w.last.Declared[shard]:
		return errDeclaredAgain
	}
	q.Entries, q.Bytes = ends[0].Through-q.After, 8*q.Bytes // later entries may be larger
	startOf := func(i int) uint64 { return q.After + uint64(i)*q.Entries }
	meetsNext := func(i int) bool { return ends[i].More && ends[i].Through == startOf(i+1) }

	var readers errgroup.Group
	readers.SetLimit(atOnce)
	var ended atomic.Bool
	started := 1
	for ; meetsNext(0) && started < len(ends) && !ended.Load(); started++ {
		i, stretch := started, q
		stretch.After = startOf(i)
		readers.Go(func() (err error) {
			ends[i], err = w.copyStretch(ctx, r, shard, stretch)
			if err != nil || !meetsNext(i) {
				ended.Store(true)
			}
			return err
		})
	}
	err = readers.Wait()

	last := 0 // the events of any later stretch come again in the next round
	for last+1 < started && meetsNext(last) {
		last++
	}
	r.filling.Lock()
	defer r.filling.Unlock()
	r.Positions[shard], r.more = ends[last].Through, r.more || ends[last].More
	if signed := w.last.Signatures[shard].From; signed != 0 && signed < ends[0].First {
		r.missed = true // nothing shows that the entries which have expired were those that it had read
	}
	r.Signatures[shard] = ends[last].Ended
	if least := slices.MinFunc(ends[:last+1], func(a, b inspect.TailEnd) int { return a.Declared - b.Declared }); least.Declared > 0 {
		r.Declared[shard] = least.Declared
	}
	if r.carriedUntil = min(r.carriedUntil, ends[last].CarriedUntil); ends[last].More { // it hasn't read those copies yet
		r.carriedUntil = 0
	}
	hadUntil := w.last.hadUntil()
	if r.readsAgain(&w.last) {
		hadUntil = 0
	}
	for i, end := range ends[:last+1] {
		r.missed = r.missed || end.First > startOf(i)+1 || end.OutlivedBefore > hadUntil
	}
	return err
}

// copyStretch may add some events twice, if a replica fails halfway.
func (w *Writer) copyStretch(ctx context.Context, r *round, shard cluster.ShardID, q inspect.TailQuery) (end inspect.TailEnd, err error) {
	from := transfer.AnyReplica{Shard: shard}
	err = w.Cluster.OnAnyNode(ctx, "the request for a shard's log", func(node transfer.Client) (err error) {
		var filling part
		end, err = node.Tail(ctx, from, q, func(e *event.Event) error { return r.take(ctx, &filling, e) })
		if err != nil {
			from.Turn++
			return err
		}
		r.filling.Lock()
		defer r.filling.Unlock()
		r.expired, r.breaks = r.expired || end.Expired, r.breaks.With(end.Breaks...)
		r.addRest(ctx, &filling)
		return nil
	})
	return end, err
}
