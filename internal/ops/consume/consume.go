// Package consume records events from Kafka.
//
// One goroutine polls batches of records, workers store them side by side, and their offsets are marked in the order of polling.
// So a committed offset has nothing before it that is neither acknowledged nor set aside. An id counts once, so whatever a kill
// or a rebalance delivers again needs no further care.
package consume

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/ops/history/importer"
)

const (
	batchRecords = 2048
	workers      = 16
	// One usual window of calls in flight leaves nodes idle. Many would make scorers wait. See journal/kafka.md.
	windows = 2
	// finishWithin is how long a consumer that is told to stop waits for the records that it has begun.
	finishWithin = 5 * time.Second
)

// Options describe one consumer.
type Options struct {
	Kafka
	Live *pool.Pool
	Old  *importer.Loader
	// LiveFor is the greatest age of a live event.
	LiveFor time.Duration

	Log     *slog.Logger
	Metrics *Metrics
}

// A batch is records on their way to the cluster.
type batch struct {
	records    []*kgo.Record
	rebalances int           // before they were polled
	stored     chan struct{} // closed once each is acknowledged or set aside
}

// Run consumes until ctx ends, which is no error. It waits out any outage of the cluster or the brokers.
func Run(ctx context.Context, o Options) error {
	k, err := connect(ctx, o.Kafka, o.Log)
	if err != nil {
		return err
	}
	defer k.close()
	o.Live.Widen(windows)
	finishing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	group, working := errgroup.WithContext(finishing)
	polling, stopPolling := context.WithCancel(working)
	defer stopPolling()
	defer context.AfterFunc(ctx, func() {
		stopPolling()
		time.AfterFunc(finishWithin, giveUp)
	})()

	unstored, ordered := make(chan *batch), make(chan *batch, 2*workers)
	group.Go(func() error { return poll(polling, k, unstored, ordered) })
	for range workers {
		w := &worker{Options: &o, kafka: k, client: client.Over(o.Live.NewBatcher(), nil)}
		group.Go(func() error { return w.run(working, unstored) })
	}
	group.Go(func() error { return markInOrder(working, k, ordered) })
	group.Go(func() error {
		o.Metrics.report(polling, k, o.Log)
		return nil
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// poll gives a batch to a worker first, so that markInOrder never waits for one that no worker has.
func poll(ctx context.Context, k *connection, unstored, ordered chan<- *batch) error {
	defer close(unstored)
	defer close(ordered)
	for ctx.Err() == nil {
		b, err := k.poll(ctx)
		if err != nil {
			return err
		}
		for _, queue := range []chan<- *batch{unstored, ordered} {
			select {
			case queue <- b:
			case <-ctx.Done():
				return nil
			}
		}
	}
	return nil
}

func markInOrder(ctx context.Context, k *connection, ordered <-chan *batch) error {
	for b := range ordered {
		select {
		case <-b.stored:
			k.mark(b)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
