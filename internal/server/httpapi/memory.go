package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
)

// freeBytes of a request are covered by what its connection is allowed.
const freeBytes = 64 << 10

// ErrNoMemory is why a request is refused whose caller has no memory for it.
var ErrNoMemory = errors.New("this caller's requests in progress take all the memory that it may have; try again")

// MemoryFor returns what to charge for a request before it is read. That is zero if it will be refused unread, or if its
// body is small. Such a batch is charged once its events have been counted.
func MemoryFor(a *account.Account, r *http.Request) int64 {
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

// charge takes the memory for a small batch's events, if its caller has that now.
func (x *exchange) charge(events int) (ok bool) {
	need := x.account.BytesFor(events)
	return need <= freeBytes || x.held.Take(x.account.Memory, need, quota.Share.Take)
}

// awaitMemory follows a charge that failed. It leaves the batch half of its timeout, or a second if that is less, and returns what is left.
func (x *exchange) awaitMemory(events int, timeout time.Duration) (left time.Duration) {
	began, timeout := time.Now(), min(cmp.Or(timeout, client.DefaultTimeout), client.MaxTimeout)
	ctx, cancel := context.WithTimeout(context.Background(), timeout-min(timeout/2, admission.Hurry))
	defer cancel()
	await := func(share quota.Share, amount int64) bool { return share.Await(ctx, amount) }
	granted := x.held.Take(x.account.Memory, x.account.BytesFor(events), await)
	if !granted {
		x.mistake = ErrNoMemory
	}
	return max(timeout-time.Since(began), 1)
}
