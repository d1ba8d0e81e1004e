// Package kafka records events from Kafka.
//
// One goroutine polls batches of records, workers store them side by side, and their offsets are marked in the order of polling.
// So a committed offset has nothing before it that is neither acknowledged nor set aside. An id counts once, so whatever a kill
// or a rebalance delivers again needs no further care.
package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/client"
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
	Live Pool
	Old  Loader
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

// Run consumes until ctx ends, which is no error. It waits out any outage of the cluster or the brokers,
// and returns any error that won't pass.
func Run(ctx context.Context, o Options) error {
	o.Live.Widen(windows)
	for past := new(memberships); ; {
		err := runAsMember(ctx, &o, past)
		if ctx.Err() != nil && (errors.Is(err, context.Cause(ctx)) || errors.Is(err, ctx.Err())) {
			return nil
		}
		if errors.Is(err, errLettersDeleted) {
			o.Log.Warn("joining the group again, with a new topic for bad records", "cause", err)
			continue
		}
		if errors.Is(err, errBreak) {
			o.Log.Warn("joining the group again, to consume the latest records once more", "cause", err)
			continue
		}
		if errors.Is(err, errNoLeader) {
			o.Log.Warn("joining the group again, to go on with the other partitions", "cause", err)
			continue
		}
		if _, isLoss := errors.AsType[loss](err); !isLoss {
			return err
		} else if !o.SkipDeleted {
			return fmt.Errorf("%w. Counts may be too low: import any missing events, "+
				"and start once with --skip-deleted to go on with the records that are left", err)
		}
		o.Log.Warn("joining the group again, to skip what is deleted", "cause", err)
		_ = pause(ctx, retryPause) // the next turn notices the end
	}
}

// memberships has what a consumer's earlier memberships have learned.
type memberships struct {
	joined  bool
	reached reachedBrokers
}

// runAsMember returns the cause of its end, once it has finished the records that it has begun and left the group.
func runAsMember(ctx context.Context, o *Options, past *memberships) error {
	polling, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	k, err := connect(polling, o, past, stop)
	if err != nil {
		return err
	}
	defer k.close()
	working, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(polling, func() { time.AfterFunc(finishWithin, giveUp) })

	var tasks sync.WaitGroup
	start := func(task func() error) {
		tasks.Go(func() {
			if err := task(); err != nil {
				stop(err)
			}
		})
	}
	unstored, ordered := make(chan *batch), make(chan *batch, 2*workers)
	start(func() error { return poll(polling, k, unstored, ordered) })
	for range workers {
		w := &worker{Options: o, deadLetters: k.letters, client: client.Over(o.Live.NewBatcher(), nil), stop: stop}
		start(func() error { return w.run(working, unstored) })
	}
	start(func() error { return markInOrder(working, k, ordered) })
	start(func() error { return k.watchTopics(polling) })
	start(func() error { return k.watchBreaks(polling) })
	start(func() error { return watchCluster(polling, o) })
	tasks.Go(func() { o.Metrics.report(polling, k, o.Log) })
	tasks.Go(func() { k.copyNotes(polling, o.Old.NoteTopics) })
	tasks.Wait()
	return context.Cause(polling)
}

// watchCluster returns once the cluster turns the consumer away. To a live call, that looks like an outage.
func watchCluster(ctx context.Context, o *Options) error {
	for seen := int64(0); pause(ctx, watchEvery) == nil; {
		if retries := o.Metrics.retries.Load(); retries > seen {
			if err := o.Old.CheckAccess(ctx); err != nil {
				return err
			}
			seen = retries
		}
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
