package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
)

// ErrNoMemory is why a request is refused whose caller has no memory for it.
var ErrNoMemory = errors.New("this caller's requests in progress take all the memory that it may have; try again")

type waitedKey struct{}

// AwaitMemory has a large request wait, unread, until its caller has memory for it. It returns the request to serve, or nil if
// none came in time. The wait counts against the request's timeout, but for a batch that states none.
func AwaitMemory(a *account.Account, r *http.Request) (_ *http.Request, held account.Hold) {
	r = withKnownLength(r)
	need := memoryFor(a, r)
	if need == 0 {
		return r, held
	}
	p, _ := parseParameters(r.URL.RawQuery) // the handler reports a mistake
	began, patience, timed := time.Now(), account.ReadTimeout/2, p.timeout != 0 || isSingle(r)
	if timed {
		patience = min(patience, patienceWithin(p.timeout))
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	await := func(share quota.Share, amount int64) bool {
		return isSingle(r) && share.Take(amount) || share.Await(ctx, amount) // one event needn't queue behind batches
	}
	switch {
	case !held.Take(a.Memory, need, await):
		return nil, held
	case timed:
		r = r.WithContext(context.WithValue(r.Context(), waitedKey{}, time.Since(began)))
	}
	return r, held
}

func isSingle(r *http.Request) bool { return r.URL.Path == EventsPath || r.URL.Path == CountsPath }

// withKnownLength reads the start of a chunked event or read, which is nearly always all of it.
func withKnownLength(r *http.Request) *http.Request {
	if r.ContentLength >= 0 || !isSingle(r) {
		return r
	}
	known, ahead := *r, bufio.NewReaderSize(r.Body, maxPlainBody)
	if start, err := ahead.Peek(maxPlainBody); errors.Is(err, io.EOF) { // the handler meets any other error again
		known.ContentLength = int64(len(start))
	}
	known.Body = io.NopCloser(ahead)
	return &known
}

// memoryFor returns what to charge for a request before it is read. That is zero if it will be refused unread, or if its
// body is small. Such a batch is charged once its events have been counted.
func memoryFor(a *account.Account, r *http.Request) int64 {
	route, size := routeOf(r.URL.Path), sizeOf(r)
	switch {
	case size < 0:
		size = route.maxBody()
	case size <= maxPlainBody || size > route.maxBody():
		return 0
	}
	if route != batchRoute {
		return 2 * size
	}
	return chargeFor(a, size, mostEventsIn(size))
}

// mostEventsIn returns how many events with values a batch of some bytes can have.
func mostEventsIn(size int64) int {
	const leastEvent = 32
	return int(min(size/leastEvent, maxBatchEvents))
}

// memoryOfBatch returns what a batch takes if all its events are in flight at once.
func memoryOfBatch(a *account.Account, size int64, events int) int64 {
	return 2*size + a.BytesFor(events)
}

// chargeFor returns what to charge for a batch. One that would take more goes in parts.
func chargeFor(a *account.Account, size int64, events int) int64 {
	return min(memoryOfBatch(a, size, events), a.MostBytes())
}

// charge takes the memory for a small batch's events, if its caller has that now.
func (x *exchange) charge(events int) (ok bool) {
	need := chargeFor(x.account, 0, events)
	return need <= account.FreeBytes || x.held.Take(x.account.Memory, need, quota.Share.Take)
}

// timeLeft returns what a wait leaves of a request's timeout, which is zero if it states none.
func timeLeft(timeout, waited time.Duration) time.Duration {
	return max(min(cmp.Or(timeout, client.DefaultTimeout), client.MaxTimeout)-waited, 1)
}

// patienceWithin leaves a request half of its timeout, or a second if that is less.
func patienceWithin(timeout time.Duration) time.Duration {
	whole := timeLeft(timeout, 0)
	return whole - min(whole/2, admission.Hurry)
}

// awaitMemory waits for the memory that charge couldn't get, and returns what is left of the timeout.
func (x *exchange) awaitMemory(events int, timeout time.Duration) (left time.Duration) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), patienceWithin(timeout))
	defer cancel()
	await := func(share quota.Share, amount int64) bool { return share.Await(ctx, amount) }
	granted := x.held.Take(x.account.Memory, chargeFor(x.account, 0, events), await)
	if !granted {
		x.mistake = ErrNoMemory
	}
	return timeLeft(timeout, time.Since(began))
}
