// Package account holds what a node keeps for one caller, whether that comes by HTTP or by gRPC: its client of the cluster,
// and its share of the memory for requests.
package account

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/quota"
)

// The limits on slow callers.
const (
	// ReadTimeout is how long a request may take to arrive.
	ReadTimeout = 10 * time.Second
	// ReplyTimeout is how long a request and its reply may take in all.
	ReplyTimeout = client.MaxTimeout + 2*ReadTimeout
)

// ConnectionAge draws the age at which a caller is asked to connect anew. Otherwise it would never return to a restarted node.
func ConnectionAge() time.Duration { return 4*time.Minute + rand.N(2*time.Minute) }

// An Account has a caller's share of the cluster's client and of the memory for requests.
type Account struct {
	Client *client.Client
	// Memory, unless nil, is charged for requests in progress, at EventBytes for each event or read.
	Memory     *quota.Share
	EventBytes func() int64
	// Rejected, unless nil, is told of each event (write) or read that is turned down as a mistake.
	Rejected func(mistake error, write bool)
}

// Reject reports a mistake, unless it is nil.
func (a *Account) Reject(mistake error, write bool) {
	if mistake != nil && a.Rejected != nil {
		a.Rejected(mistake, write)
	}
}

// BytesFor returns what to charge for some events.
func (a *Account) BytesFor(events int) int64 {
	if a.Memory == nil {
		return 0
	}
	return int64(events) * a.EventBytes()
}

// MostBytes returns the most that one request may be charged.
func (a *Account) MostBytes() int64 {
	if a.Memory == nil {
		return math.MaxInt64
	}
	return a.Memory.Most()
}
