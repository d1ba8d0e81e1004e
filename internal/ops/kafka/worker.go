package kafka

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
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/ops/formats/spelling"
)

const (
	// callTimeout is long, so that calls wait their turn at a busy cluster.
	callTimeout = 10 * time.Second
	retryPause  = 250 * time.Millisecond
	// callsTogether share frames.
	callsTogether = 256
)

var errWrongUnit = errors.New("time, or else the record's timestamp, is before September 2001: a number is Unix milliseconds, not seconds")

// A worker stores one batch at a time, and reuses its memory.
type worker struct {
	*Options
	deadLetters *deadLetters
	client      *client.Client
	stop        context.CancelCauseFunc // ends the consumer

	decoder jsonbody.Decoder
	items   []*item
	waiting atomic.Int64 // calls without a reply, and one more while they are being started
	replied chan struct{}

	counts  counts // of the batch
	letters []letter
}

// An item is a record whose event has yet to be stored.
type item struct {
	record *kgo.Record
	event  intake.Event
	old    bool
	call   client.Call
}

func (w *worker) run(ctx context.Context, batches <-chan *batch) error {
	w.replied = make(chan struct{}, 1)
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
	for pending := w.try(ctx, w.decode(records)); len(pending) > 0; pending = w.try(ctx, pending) {
		w.Metrics.retries.Add(int64(len(pending)))
		if err := pause(ctx, retryPause); err != nil {
			return err
		}
	}
	if err := w.deadLetters.send(ctx, w.letters); err != nil {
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

func (w *worker) decode(records []*kgo.Record) []*item {
	for len(w.items) < len(records) {
		w.items = append(w.items, &item{call: client.Call{Timeout: callTimeout, Done: w.takeReply}})
	}
	items := make([]*item, 0, len(records))
	for i, r := range records {
		if r.Attrs.IsControl() || r.Value == nil { // the end of a transaction, or the deletion of a key
			continue
		}
		e, err := w.decoder.Event(r.Value)
		if err == nil {
			err = date(e, r)
		}
		if err != nil {
			w.reject(r, err)
			continue
		}
		it := w.items[i]
		it.record, it.old = r, time.Since(e.Time) > w.LiveFor
		fields := it.event.Fields[:0]
		fields = append(fields, e.Fields...)
		it.event = *e
		// The decoder reuses its slices. Features and windows only shape a reply, which nobody reads.
		it.event.Fields, it.event.Features, it.event.Windows = fields, nil, nil
		items = append(items, it)
	}
	return items
}

// date gives an event without a time that of its record.
func date(e *intake.Event, r *kgo.Record) error {
	if e.Time.IsZero() {
		at, err := intake.FromMillis(millisOf(r))
		if err != nil {
			return err
		}
		intake.Stamp(e, at)
	}
	if e.Time.UnixMilli() < spelling.EarliestMillis {
		return errWrongUnit
	}
	return nil
}

func (w *worker) reject(r *kgo.Record, mistake error) {
	w.counts[setAside]++
	w.letters = append(w.letters, letter{r, mistake.Error()})
}

// try sends each item once, and returns those that are still to be stored.
func (w *worker) try(ctx context.Context, items []*item) (pending []*item) {
	var old []*item
	live := items[:0]
	for _, it := range items {
		if it.old {
			old = append(old, it)
		} else {
			live = append(live, it)
		}
	}
	return append(w.recordLive(ctx, live), w.loadOld(ctx, old)...)
}

func (w *worker) recordLive(ctx context.Context, items []*item) (pending []*item) {
	w.waiting.Store(int64(len(items)) + 1)
	for some := range slices.Chunk(items, callsTogether) {
		w.client.Together(func() { w.start(some) })
	}
	w.takeReply(nil)
	select {
	case <-w.replied:
		return slices.DeleteFunc(items, w.settle)
	case <-ctx.Done():
		return items
	}
}

func (w *worker) start(items []*item) {
	for _, it := range items {
		if err := w.client.StartRecord(&it.call, &it.event); err != nil {
			it.call.Reply = client.Reply{Mistake: err}
			w.takeReply(nil)
		}
	}
}

func (w *worker) takeReply(*client.Call) {
	if w.waiting.Add(-1) == 0 {
		w.replied <- struct{}{}
	}
}

// settle takes a live event's reply, and reports whether that is the end of it.
func (w *worker) settle(it *item) (settled bool) {
	reply := &it.call.Reply
	switch mistake, isMistake := errors.AsType[*intake.Error](reply.Mistake); {
	case isMistake && mistake.Code == intake.InvalidTime: // it may have grown too old meanwhile
		it.old = true
		return false
	case isMistake:
		w.reject(it.record, mistake)
	case errors.Is(reply.Mistake, client.ErrReadOnly):
		w.stop(reply.Mistake)
		return false
	case mayReplayLackingEvent(reply, w.Live.Map()):
		w.reject(it.record, errMayBeErased)
	case reply.Outcome != client.Stored:
		w.Metrics.noteTrouble(troubleOf(reply))
		return false
	case slices.ContainsFunc(reply.Warnings, lacksValue):
		w.counts[incomplete]++
	case reply.Duplicate:
		w.counts[duplicate]++
	default:
		w.counts[recorded]++
	}
	return true
}

func lacksValue(w client.Warning) bool { return w.LeftOut() || w.Uncounted == intake.LacksField }

func troubleOf(reply *client.Reply) error {
	for _, f := range reply.Features {
		if f.Status != client.OK {
			return fmt.Errorf("an event was %s: %s", reply.Outcome, f.Reason)
		}
	}
	return reply.Err()
}

func (w *worker) loadOld(ctx context.Context, items []*item) (pending []*item) {
	if len(items) == 0 {
		return nil
	}
	events := make([]*intake.Event, len(items))
	for i, it := range items {
		events[i] = &it.event
	}
	results, err := w.Old.Load(ctx, events, w.scrub)
	if err != nil {
		w.Metrics.noteTrouble(err)
		return items
	}
	for i, result := range results {
		switch {
		case result.Mistake != nil:
			w.reject(items[i].record, result.Mistake)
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
