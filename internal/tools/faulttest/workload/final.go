package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/velocity/internal/tools/faulttest/check"
	"example.com/velocity/internal/tools/faulttest/record"
)

const (
	finalReaders = 16
	settling     = 30 * time.Second // for an unacknowledged event to reach the rest of its keys
)

var errUnsettled = errors.New("reads disagree with the log")

// Finish records the state of the healed cluster: its log, a read of every key before and after a
// recompute, its closed buckets and its audit. All writing must have stopped.
func (w *Workload) Finish(ctx context.Context) error {
	header := w.recorder.Record().Header
	closed := w.recorder.Now() + header.CloseAfter
	if err := w.AwaitReady(ctx, w.target.Names()); err != nil {
		return err
	}
	healed, final := w.recorder.Now(), new(record.Final)
	err := w.recorder.Await(ctx, "every event to be on all its keys or on none", func(ctx context.Context) error {
		err := w.readSettled(ctx, final)
		if errors.Is(err, errUnsettled) && w.recorder.Now() > healed+settling {
			return nil // the checks will say what is wrong
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := record.Sleep(ctx, closed-w.recorder.Now()); err != nil {
		return err
	}
	err = w.recorder.Await(ctx, "a recompute and an export of buckets", func(ctx context.Context) error {
		return w.readRecomputed(ctx, final)
	})
	if err != nil {
		return err
	}
	if err := w.Audit(ctx); err != nil {
		final.AuditError = err.Error()
	}
	w.recorder.SetFinal(final)
	return nil
}

// readSettled reads every key between two exports of the log. It fails if an unacknowledged event was still on its way.
func (w *Workload) readSettled(ctx context.Context, final *record.Final) error {
	before, err := w.exportEvents(ctx)
	if err != nil {
		return err
	}
	readsFrom := w.recorder.Now()
	if err := w.readEveryKey(ctx); err != nil {
		return err
	}
	after, err := w.exportEvents(ctx)
	if err != nil {
		return err
	}
	if len(after) != len(before) {
		return fmt.Errorf("the log went from %d to %d events without a write", len(before), len(after))
	}
	final.Events, final.ReadsFrom = after, readsFrom
	trial := w.recorder.Record()
	trial.Final = final
	if !check.Settled(trial) {
		return errUnsettled
	}
	return nil
}

func (w *Workload) readRecomputed(ctx context.Context, final *record.Final) (err error) {
	if _, err := w.target.Command(ctx, w.target.Nodes[0].Name, "recompute"); err != nil {
		return err
	}
	final.BucketsFrom = w.recorder.Now()
	if final.Buckets, err = w.exportBuckets(ctx); err != nil {
		return err
	}
	final.BucketsTo = w.recorder.Now()
	return w.readEveryKey(ctx)
}

// readEveryKey fails unless every value is ok.
func (w *Workload) readEveryKey(ctx context.Context) error {
	reads := w.coveringReads()
	troubles := make([]error, finalReaders)
	var readers sync.WaitGroup
	for reader := range finalReaders {
		readers.Go(func() {
			for i := reader; i < len(reads) && troubles[reader] == nil; i += finalReaders {
				w.perform(ctx, reads[i])
				if reads[i].Trouble() != "" {
					troubles[reader] = fmt.Errorf("%v: %s", reads[i], reads[i].Trouble())
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(troubles...)
}

// coveringReads returns reads that between them name every key of every write, whatever its outcome.
func (w *Workload) coveringReads() (reads []*record.Op) {
	type counter struct{ feature, key string }
	covered := map[counter]bool{}
	callers := w.Callers()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, op := range w.recorder.Record().Ops {
		if !op.IsWrite() {
			continue
		}
		before := len(covered)
		for _, f := range w.rules.Features {
			if key, keyed := f.Key(op.Fields); keyed {
				covered[counter{f.Name, key}] = true
			}
		}
		if len(covered) > before {
			caller := callers[len(reads)%len(callers)]
			reads = append(reads, &record.Op{Event: record.Event{Fields: op.Fields}, Caller: caller, Way: w.nextWayLocked(caller)})
		}
	}
	return reads
}
