package membership

import (
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/limits"
)

const (
	// StoresAloneFor is how long a replica that is cut off from its peers may go on taking writes.
	StoresAloneFor = aliveFor
	// disagreeFor is how long a majority may fail to confirm a clock, since a delayed beat looks like skew.
	disagreeFor = 3 * time.Second
)

// A clock tracks whether a majority agrees with this node's wall clock.
type clock struct {
	*self
	peers       *peers
	offset      int64 // wall minus monotonic milliseconds, when a majority last confirmed it
	confirmedAt time.Duration
	disputed    bool
}

func (c *clock) trusted(now time.Duration, wall int64) bool {
	return c.confirmedAt != 0 && !c.disputed && !c.jumped(wall-now.Milliseconds())
}

func (c *clock) jumped(offset int64) bool {
	jump := offset - c.offset
	return max(jump, -jump) >= limits.ClockTolerance.Milliseconds()
}

func (c *clock) agreed() int64 {
	now, wall := c.Host.Now(), c.Host.Wall()
	if !c.trusted(now, wall) || now-c.confirmedAt > aliveFor {
		return 0
	}
	return wall
}

// compareWith compares this node's wall clock with the one in a peer's latest beat.
func (c *clock) compareWith(p *peer) {
	const century = 100 * 365 * feature.Day // keeps the skew within a Duration
	p.skew = time.Duration(min(max(p.wall-c.Host.Wall(), -century), century)) * time.Millisecond
	c.update() // notices a jump of this node's clock before the beat can confirm it
	if p.skew.Abs() < limits.ClockTolerance {
		p.agreedAt = p.echoedAt
		c.update()
	}
}

func (c *clock) update() {
	now := c.Host.Now()
	offset := c.Host.Wall() - now.Milliseconds()
	if c.jumped(offset) {
		c.offset, c.confirmedAt = offset, 0
		for _, p := range c.peers.list {
			p.agreedAt = 0
		}
	}
	if agreed := c.peers.majorityTime(now, func(p *peer) time.Duration { return p.agreedAt }); agreed > c.confirmedAt {
		c.offset, c.confirmedAt, c.disputed = offset, agreed, false
	}
	denied := c.peers.majorityTime(now, func(p *peer) time.Duration { return onlyIf(p.skew.Abs() >= limits.ClockTolerance, p.echoedAt) })
	c.disputed = c.disputed || denied-c.confirmedAt > disagreeFor
}
