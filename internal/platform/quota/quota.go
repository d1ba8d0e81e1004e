// Package quota divides something scarce, such as connections or memory, among callers.
package quota

import (
	"context"

	"example.com/velocity/internal/platform/spin"
)

// A Quota is safe for concurrent use.
type Quota struct {
	size int64
	fair bool

	mu    spin.Mutex // front threads take it
	free  int64
	held  map[string]int64
	turns map[string]chan struct{} // held by the first of a caller's that wait
	freed chan struct{}            // closed at the next Return; nil unless someone waits
}

// New returns a quota. Of a fair one, nobody gets more than is left for the others: a lone caller half, and each of two a third.
func New(size int64, fair bool) *Quota {
	return &Quota{size: size, fair: fair, free: size, held: map[string]int64{}, turns: map[string]chan struct{}{}}
}

// A Share is one caller's use of a quota.
type Share struct {
	quota  *Quota
	caller string
}

// For returns a caller's share.
func (q *Quota) For(caller string) Share { return Share{q, caller} }

// Take reports whether the caller got an amount, which it must then return.
func (s Share) Take(amount int64) bool {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	return s.takeLocked(amount)
}

func (s Share) takeLocked(amount int64) bool {
	q := s.quota
	left := q.free - amount
	if left < 0 || q.fair && q.held[s.caller]+amount > left {
		return false
	}
	q.free = left
	q.held[s.caller] += amount
	return true
}

// Most returns the largest amount to ask for at once. More might never be free, so larger work must go in parts.
func (s Share) Most() int64 { return s.quota.size / 4 }

// TakeSpare is Take for what the caller can do without. It leaves most of the quota for what callers need.
func (s Share) TakeSpare(amount int64) bool {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	return s.quota.free-amount >= s.quota.size/4*3 && s.takeLocked(amount)
}

// Await is Take that waits for room until ctx ends. A caller's are served in the order of their coming.
func (s Share) Await(ctx context.Context, amount int64) bool {
	turn := s.turn()
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return false
	}
	for q := s.quota; ; {
		q.mu.Lock()
		if s.takeLocked(amount) {
			q.mu.Unlock()
			return true
		}
		if q.freed == nil {
			q.freed = make(chan struct{})
		}
		freed := q.freed
		q.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return false
		}
	}
}

func (s Share) turn() chan struct{} {
	q := s.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.turns[s.caller] == nil {
		q.turns[s.caller] = make(chan struct{}, 1)
	}
	return q.turns[s.caller]
}

// Return gives back what was taken.
func (s Share) Return(amount int64) {
	q := s.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free += amount
	if q.held[s.caller] -= amount; q.held[s.caller] == 0 {
		delete(q.held, s.caller)
	}
	if q.freed != nil {
		close(q.freed)
		q.freed = nil
	}
}
