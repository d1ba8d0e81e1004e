package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/server/jsonbody"
)

const (
	// callTimeout is long, so that calls wait their turn at a busy cluster.
	callTimeout = 10 * time.Second
	retryPause  = 250 * time.Millisecond
	// A worker has up to callsAtOnce in flight, so that their memory stays in the CPU's cache, and starts startedTogether in one go.
	callsAtOnce, startedTogether = 512, 64
)

// A worker stores one batch at a time, and reuses its memory.
type worker struct {
	*Options
	kafka *connection

	decoder jsonbody.Decoder
	calls   [callsAtOnce]client.Call
	sent    []*kgo.Record // those of the calls
	old     []oldEvent
	waiting atomic.Int64 // calls without a reply, and one more while they are being started
	replied chan struct{}

	counts  counts // of the batch
	letters []*kgo.Record
}

// An oldEvent is too old for a live call.
type oldEvent struct {
	record *kgo.Record
	event  *intake.Event
}

func (w *worker) run(ctx context.Context, batches <-chan *batch) error {
	w.replied = make(chan struct{}, 1)
	for i := range w.calls {
		w.calls[i] = client.Call{Timeout: callTimeout, Done: w.takeReply}
	}
	for b := range batches {
		if err := w.store(ctx, b.records); err != nil {
			return err
		}
		close(b.stored)
	}
	return nil
}

// store returns once each record is acknowledged or set aside.
func (w *worker) store(ctx context.Context, records []*kgo.Record) error {
	w.counts, w.letters = counts{}, nil
	for pending := w.try(ctx, records); len(pending) > 0; pending = w.try(ctx, pending) {
		w.Metrics.retries.Add(float64(len(pending)))
		if err := pause(ctx, retryPause); err != nil {
			return err
		}
	}
	if err := w.kafka.setAside(ctx, w.letters...); err != nil {
		return err
	}
	w.Metrics.add(&w.counts)
	return nil
}

func pause(ctx context.Context, length time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err()
}

// decode returns nil for a record that has no event, or is set aside. The event is valid until the next call.
func (w *worker) decode(r *kgo.Record) *intake.Event {
	if r.Attrs.IsControl() || r.Value == nil { // the end of a transaction, or the deletion of a key
		return nil
	}
	e, err := w.decoder.Event(r.Value)
	if err == nil && e.Time.IsZero() {
		e.Time, err = intake.FromMillis(r.Timestamp.UnixMilli())
	}
	if err != nil {
		w.reject(r, err)
		return nil
	}
	e.Features = nil // nobody reads the reply
	return e
}

func (w *worker) reject(r *kgo.Record, mistake error) {
	w.counts[setAside]++
	w.letters = append(w.letters, w.kafka.deadLetter(r, mistake))
}

// try sends each record once, and returns those that are still to be stored.
func (w *worker) try(ctx context.Context, records []*kgo.Record) (pending []*kgo.Record) {
	w.old = w.old[:0]
	for some := range slices.Chunk(records, callsAtOnce) {
		w.start(some)
		select {
		case <-w.replied:
		case <-ctx.Done():
			return records
		}
		for i, r := range w.sent {
			if !w.settle(r, &w.calls[i].Reply) {
				pending = append(pending, r)
			}
		}
	}
	return append(pending, w.loadOld(ctx)...)
}

// start makes a call for each live event, and keeps the old ones.
func (w *worker) start(records []*kgo.Record) {
	w.sent = w.sent[:0]
	w.waiting.Store(int64(len(records)) + 1)
	liveFrom, started := time.Now().Add(-w.LiveFor), 0
	for some := range slices.Chunk(records, startedTogether) {
		w.Live.Together(func() {
			for _, r := range some {
				switch e := w.decode(r); {
				case e == nil:
				case e.Time.Before(liveFrom):
					w.keepOld(r, e)
				case w.startCall(r, e):
					started++
				}
			}
		})
	}
	w.waiting.Add(int64(started - len(records)))
	w.takeReply(nil)
}

func (w *worker) startCall(r *kgo.Record, e *intake.Event) (started bool) {
	call := &w.calls[len(w.sent)]
	w.sent = append(w.sent, r)
	err := w.Live.StartRecord(call, e)
	if err != nil {
		call.Reply = client.Reply{Mistake: err}
	}
	return err == nil
}

func (w *worker) keepOld(r *kgo.Record, e *intake.Event) {
	w.old = append(w.old, oldEvent{r, &intake.Event{ID: e.ID, Type: e.Type, Time: e.Time, Fields: slices.Clone(e.Fields)}})
}

func (w *worker) takeReply(*client.Call) {
	if w.waiting.Add(-1) == 0 {
		w.replied <- struct{}{}
	}
}

// settle takes a live event's reply, and reports whether that is the end of it.
func (w *worker) settle(r *kgo.Record, reply *client.Reply) (settled bool) {
	switch mistake, isMistake := errors.AsType[*intake.Error](reply.Mistake); {
	case isMistake && mistake.Code == intake.InvalidTime: // it may have grown too old meanwhile
		w.keepOld(r, w.decode(r)) // it has decoded before
	case isMistake:
		w.reject(r, mistake)
	case reply.Outcome != client.Stored:
		w.Metrics.noteTrouble(troubleOf(reply))
		return false
	case slices.ContainsFunc(reply.Warnings, isLoss):
		w.counts[incomplete]++
	case reply.Duplicate:
		w.counts[duplicate]++
	default:
		w.counts[recorded]++
	}
	return true
}

func isLoss(w client.Warning) bool { return w.Uncounted == "" || w.Uncounted == intake.LacksField }

func troubleOf(reply *client.Reply) error {
	for _, f := range reply.Features {
		if f.Status != client.OK {
			return fmt.Errorf("an event was %s: %s", reply.Outcome, f.Reason)
		}
	}
	return reply.Err()
}

func (w *worker) loadOld(ctx context.Context) (pending []*kgo.Record) {
	if len(w.old) == 0 {
		return nil
	}
	events, records := make([]*intake.Event, len(w.old)), make([]*kgo.Record, len(w.old))
	for i, old := range w.old {
		events[i], records[i] = old.event, old.record
	}
	results, err := w.Old.Load(ctx, events)
	if err != nil {
		w.Metrics.noteTrouble(err)
		return records
	}
	for i, result := range results {
		switch {
		case result.Mistake != nil:
			w.reject(records[i], result.Mistake)
		case result.Expired:
			w.counts[expired]++
		case result.Incomplete:
			w.counts[incomplete]++
		default:
			w.counts[imported]++
		}
	}
	return nil
}
