package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

// servingStreak is how many writes in a row must succeed for a caller to count as served again.
const servingStreak = 16

// ErrNotReady is Ready's error for a node that is running and says that it isn't ready.
var ErrNotReady = errors.New("not ready")

// Ready asks a node's /readyz, and records the answer if it gets one.
func (w *Workload) Ready(ctx context.Context, node string) error {
	start := w.recorder.Now()
	status, body, err := w.node(node).exchange(ctx, http.MethodGet, "/readyz", nil)
	if err != nil {
		return err
	}
	ready := status == http.StatusOK
	w.recorder.AddProbe(&record.Probe{Node: node, Start: start, End: w.recorder.Now(), Ready: ready})
	if !ready {
		return fmt.Errorf("%s is %w: %.300s", node, ErrNotReady, body)
	}
	return nil
}

// AwaitReady waits until each of some nodes has been ready.
func (w *Workload) AwaitReady(ctx context.Context, nodes []string) error {
	return w.awaitEach(ctx, "the nodes to be ready", nodes, w.Ready)
}

// AwaitServing waits until writes through each of some callers are stored, with every value ok.
func (w *Workload) AwaitServing(ctx context.Context, callers []string) error {
	return w.awaitEach(ctx, "writes to succeed again", callers, func(ctx context.Context, caller string) error {
		for range servingStreak {
			for _, way := range waysOf(caller) {
				if op := w.write(ctx, route{caller, way}, false); op.Trouble() != "" {
					return fmt.Errorf("%v: %s", op, op.Trouble())
				}
			}
		}
		return nil
	})
}

// AwaitRefusing waits until each of some nodes has refused a write.
func (w *Workload) AwaitRefusing(ctx context.Context, nodes []string) error {
	return w.awaitEach(ctx, "the minority to refuse writes", nodes, func(ctx context.Context, node string) error {
		if op := w.write(ctx, route{node, record.HTTP}, true); op.Outcome != record.Refused {
			return fmt.Errorf("%v: %s", op, op.Trouble())
		}
		return nil
	})
}

// awaitEach tries all the names at once, and again those that failed, until each has succeeded.
func (w *Workload) awaitEach(ctx context.Context, what string, names []string, try func(context.Context, string) error) error {
	done := make([]bool, len(names))
	return w.recorder.Await(ctx, what, func(ctx context.Context) error {
		failures := make([]error, len(names))
		var tries sync.WaitGroup
		for i, name := range names {
			if !done[i] {
				tries.Go(func() {
					failures[i] = try(ctx, name)
					done[i] = failures[i] == nil
				})
			}
		}
		tries.Wait()
		return cmp.Or(failures...)
	})
}

// write sends a new event through a caller, and returns it with its reply.
func (w *Workload) write(ctx context.Context, by route, hurried bool) *record.Op {
	w.mu.Lock()
	op := &record.Op{Event: w.generator.event(time.Now()), Caller: by.caller, Way: by.way, Hurried: hurried}
	w.mu.Unlock()
	w.perform(ctx, op)
	return op
}
