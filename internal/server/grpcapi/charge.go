package grpcapi

import (
	"sync"

	"example.com/velocity/internal/platform/quota"
)

// A charge is the memory that a call has taken. Its connection holds it from the start, and its handler while that runs.
type charge struct {
	share   quota.Share
	slots   int64      // what a stream's further slotsAtOnce take
	verdict chan error // gets whether the call may run

	// The connection's:
	decided  bool
	received int

	mu      sync.Mutex
	holders int
	amounts []int64
}

// take adds an amount, if the charge lasts and the share grants it.
func (c *charge) take(amount int64, grant func(quota.Share, int64) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders == 0 || !grant(c.share, amount) {
		return false
	}
	c.amounts = append(c.amounts, amount)
	return true
}

// hold adds a holder, unless the charge has ended.
func (c *charge) hold() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders > 0 {
		c.holders++
	}
	return c.holders > 0
}

func (c *charge) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holders--; c.holders == 0 {
		for _, amount := range c.amounts {
			c.share.Return(amount)
		}
	}
}

// receive is told of a unary call's bytes before they are read. A large message is charged at one go, so that parts of many don't fill the memory.
func (c *charge) receive(size int, last bool) {
	if c.decided {
		return
	}
	wasSmall := c.received <= smallMessage
	c.received += size
	whole := maxMessage
	if last {
		whole = c.received
	}
	switch {
	case wasSmall && c.received > smallMessage && !c.take(2*int64(whole), quota.Share.Take):
		c.decide(errNoMemory)
	case last || c.received > maxMessage: // gRPC refuses a longer one, of which flow control may hold back the end
		c.decide(nil)
	}
}

func (c *charge) decide(refusal error) {
	c.decided = true
	c.verdict <- refusal
}
