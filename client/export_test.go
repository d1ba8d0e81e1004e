package client

import (
	"context"
	"time"
)

// Resending gives a client that wasn't dialed a ResendFor and a ResendMemory.
func (c *Client) Resending(ctx context.Context, period time.Duration, memory int64) *Client {
	c.startResending(ctx, period, memory)
	return c
}

// ShiftClock sets the client's wall clock so far from the machine's.
func (c *Client) ShiftClock(by time.Duration) { c.clock.shift.Store(by.Milliseconds()) }

// FakeStall has a resending client find that its process hasn't run for some time, which a test's own clock can't show.
func (c *Client) FakeStall(length time.Duration) {
	w := c.resender.stalls
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastBeat = time.Now().Add(-length)
}
