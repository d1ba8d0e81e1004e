package client

import (
	"math"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/limits"
)

// Nodes judge every stamp, by wire.StampInTime, so no stored time depends on what the client believes of its clock.
// That belief decides only two things, where doubt is always safe: whether the client dates its own calls or has a node do so,
// and whether a failed event's reply hands its stamp to the caller, whose retry no node could judge.

// A moment is a reading of this machine's clocks.
type moment struct {
	wall int64 // Unix milliseconds
	time time.Time
}

// later returns what the wall clock would show now, had it not been set since the moment.
func (m moment) later() int64 { return m.wall + time.Since(m.time).Milliseconds() }

// A clock is this machine's, and what nodes have last said of it.
type clock struct {
	// shift is added to the wall clock, in milliseconds. Only tests set it.
	shift atomic.Int64
	// trusted is the setting that a node has last agreed with, or noSetting if one has disagreed since.
	trusted atomic.Int64
	began   time.Time
}

const noSetting = math.MaxInt64 / 2

func newClock(trusted bool) *clock {
	c := &clock{began: time.Now()}
	if c.trust(c.now()); !trusted {
		c.doubt()
	}
	return c
}

func (c *clock) now() moment {
	now := time.Now()
	return moment{now.UnixMilli() + c.shift.Load(), now}
}

// setting is how far the wall clock was from the monotonic one, which changes only when it is set.
func (c *clock) setting(at moment) int64 { return at.wall - at.time.Sub(c.began).Milliseconds() }

func (c *clock) trust(at moment) { c.trusted.Store(c.setting(at)) }
func (c *clock) doubt()          { c.trusted.Store(noSetting) }

func (c *clock) trusts(at moment) bool {
	step := c.setting(at) - c.trusted.Load()
	return max(step, -step) <= limits.StampTransit.Milliseconds()
}

// noteAnswer learns from a call that began at some moment, and that a majority has answered as of a time.
// Only a call that began in doubt can end the doubt, since another may have been dated by this very clock.
func (c *clock) noteAnswer(began moment, asOf int64, inDoubt bool) {
	tolerance := limits.ClockTolerance.Milliseconds()
	switch {
	case max(asOf-began.wall, began.wall-asOf) <= tolerance:
		if inDoubt {
			c.trust(began)
		}
	case asOf < began.wall || asOf > began.later()+tolerance:
		c.doubt()
	}
}
