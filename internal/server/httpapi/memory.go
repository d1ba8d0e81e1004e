package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/quota"
)

// freeBytes of a request are covered by what its connection is allowed.
const freeBytes = 64 << 10

// ErrNoMemory is why a request is refused whose caller has no memory for it.
var ErrNoMemory = errors.New("this caller's requests in progress take all the memory that it may have; try again")

// An Account is what serves one caller.
type Account struct {
	Client *client.Client
	// Memory, unless nil, is charged for the caller's batches, at EventBytes for each event.
	Memory     *quota.Share
	EventBytes func() int64
}

// MemoryFor returns what to charge for a request before it is read. That is zero if it will be refused unread, or if its
// body is small. Such a batch is charged once its events have been counted.
func (a *Account) MemoryFor(r *http.Request) int64 {
	const leastEvent = 32
	route, size := routeOf(r.URL.Path), r.ContentLength
	switch {
	case size < 0:
		size = route.maxBody()
	case size <= maxPlainBody || size > route.maxBody():
		return 0
	}
	if route != batchRoute {
		return 2 * size
	}
	return 2*size + min(size/leastEvent, maxBatchEvents)*a.EventBytes()
}

// A hold is memory that a small batch has taken.
type hold struct {
	share  *quota.Share
	amount int64
}

func (h *hold) end() {
	if h.amount > 0 {
		h.share.Return(h.amount)
		*h = hold{}
	}
}

// charge takes the memory for a small batch's events, if its caller has that now.
func (x *exchange) charge(events int) (ok bool) {
	if a := x.account; a.Memory != nil {
		if need := int64(events) * a.EventBytes(); need > freeBytes {
			x.held = hold{a.Memory, need}
			return a.Memory.Take(need)
		}
	}
	return true
}

// awaitMemory follows a charge that failed. It leaves the batch half of its timeout, or a second if that is less, and returns what is left.
func (x *exchange) awaitMemory(timeout time.Duration) (left time.Duration) {
	began, timeout := time.Now(), min(cmp.Or(timeout, client.DefaultTimeout), client.MaxTimeout)
	ctx, cancel := context.WithTimeout(context.Background(), timeout-min(timeout/2, coordinator.Hurry))
	defer cancel()
	if !x.account.Memory.Await(ctx, x.held.amount) {
		x.held, x.mistake = hold{}, ErrNoMemory
	}
	return max(timeout-time.Since(began), 1)
}
