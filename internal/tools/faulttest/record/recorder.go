package record

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	patience     = 2 * time.Minute // how long the cluster gets for anything that it must do by itself
	pollInterval = 50 * time.Millisecond
)

// A Recorder builds a Record from many goroutines.
type Recorder struct {
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the record's clock.
func NewRecorder(h Header) *Recorder {
	h.Began = time.Now()
	return &Recorder{record: Record{Header: h}}
}

// Now returns the present moment.
func (r *Recorder) Now() time.Duration { return time.Since(r.record.Header.Began) }

// AddOp records a finished request.
func (r *Recorder) AddOp(op *Op) { r.add(line{Op: op}) }

// AddFault records a fault that has ended.
func (r *Recorder) AddFault(f *Fault) { r.add(line{Fault: f}) }

// AddWait records a wait that has ended.
func (r *Recorder) AddWait(w *Wait) { r.add(line{Wait: w}) }

// AddProbe records an answer from /readyz.
func (r *Recorder) AddProbe(p *Probe) { r.add(line{Probe: p}) }

// AddReturn records how far a restarted replica had caught up.
func (r *Recorder) AddReturn(ret *Return) { r.add(line{Return: ret}) }

// SetFinal records the healed cluster's state.
func (r *Recorder) SetFinal(f *Final) { r.add(line{Final: f}) }

func (r *Recorder) add(l line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.add(l)
}

// Record returns all that has been recorded so far.
func (r *Recorder) Record() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	snapshot := r.record
	return &snapshot
}

// Await repeats try until it succeeds, and records how that went, unless ctx ended first.
func (r *Recorder) Await(ctx context.Context, what string, try func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	wait := &Wait{For: what, Start: r.Now()}
	err := try(limited)
	for err != nil && Sleep(limited, pollInterval) == nil {
		if next := try(limited); next == nil || limited.Err() == nil {
			err = next // the deadline's own error would hide the reason
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	wait.End = r.Now()
	if err != nil {
		wait.Error = err.Error()
		err = fmt.Errorf("waited %v for %s: %w", patience, what, err)
	}
	r.AddWait(wait)
	return err
}

// Sleep waits for d, or returns why ctx ended.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
