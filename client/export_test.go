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
