package openloop

import (
	"context"
	"sync"
)

// A Queue hands items from any goroutine to workers, which each take all that is waiting.
type Queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] { return &Queue[T]{wake: make(chan struct{}, 1)} }

// Add appends items.
func (q *Queue[T]) Add(items ...T) {
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// Serve passes batches to handle until that fails or ctx ends.
func (q *Queue[T]) Serve(ctx context.Context, handle func([]T) error) error {
	for batch := []T(nil); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wake:
		}
		q.mu.Lock()
		batch, q.items = q.items, batch[:0]
		q.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := handle(batch); err != nil {
			return err
		}
	}
}
