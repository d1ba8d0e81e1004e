package h2

import (
	"context"
	"errors"
	"time"

	"golang.org/x/net/http2"
)

const (
	checkEvery         = time.Second
	defaultIdleTimeout = 2 * time.Minute
	// A caller is pinged after a silence of pingAfter, and given up after one of silenceLimit.
	pingAfter    = time.Minute
	silenceLimit = pingAfter + 20*time.Second
	// grace is how long a caller gets to acknowledge a warning, and then to hang up.
	grace = time.Second
	// Node's client fails the requests that it has queued when it reads a GOAWAY. One that a reply sets off is queued for up to
	// this many turns of its event loop, each of which answers a ping.
	hushTurns = 4
)

var (
	warningPing = [8]byte{'g', 'o', 'a', 'w', 'a', 'y'}

	errSilent  = errors.New("the caller has gone silent")
	errStaying = errors.New("the caller didn't hang up")
)

// A phase is how far a connection is from closing. A request that is on its way when the caller is told to go must still be served.
// So the first GOAWAY refuses nothing, and the last waits until the caller has seen that one and has had all its replies.
type phase uint8

const (
	serving phase = iota
	hushed        // replies are held, for hushTurns pings
	warned        // the first GOAWAY was sent, and a ping behind it
	leaving       // that ping has come back
	left          // the last GOAWAY was sent
	ended
)

// lifetime is what decides when a connection closes.
type lifetime struct {
	// IdleTimeout ends a connection without requests. MaxAge, unless it is zero, ends any, once its requests are done.
	IdleTimeout, MaxAge time.Duration

	phase                              phase
	bornAt, heardAt, usedAt, enteredAt time.Duration
	hushLeft                           int
	wasUsed                            bool   // since the last check
	signs                              uint64 // of the caller's life, at the last check
	forgetStopping                     func() bool
}

func (c *Conn) beginLife() {
	now := c.thread.Now()
	c.lifetime = lifetime{IdleTimeout: defaultIdleTimeout, bornAt: now, heardAt: now, usedAt: now}
	c.forgetStopping = context.AfterFunc(c.options.Stopping, func() { c.Post(c.stop) })
	c.thread.After(checkEvery, c.check)
}

func (c *Conn) endLife() {
	c.enter(ended)
	c.forgetStopping()
}

func (c *Conn) enter(p phase) { c.phase, c.enteredAt = p, c.thread.Now() }

// Stopping reports that the server is stopping, so that a request which would go on for ever should end.
func (c *Conn) Stopping() bool { return c.options.Stopping.Err() != nil }

func (c *Conn) stop() {
	if c.phase == serving {
		c.hushLeft = hushTurns
		c.enter(hushed)
		c.wrote(c.framer.WritePing(false, warningPing))
	}
	for s := range c.streams.all {
		s.Resume()
	}
}

func (c *Conn) warn() {
	if c.phase < warned {
		c.wrote(c.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil))
		c.wrote(c.framer.WritePing(false, warningPing))
		c.enter(warned)
		c.hasRoom = true
	}
}

func (c *Conn) takePing(f *http2.PingFrame) {
	switch {
	case !f.IsAck():
		c.wrote(c.framer.WritePing(true, f.Data))
	case f.Data != warningPing:
	case c.phase == hushed && c.hushLeft > 1:
		c.hushLeft--
		c.wrote(c.framer.WritePing(false, warningPing))
	case c.phase == hushed:
		c.warn()
	case c.phase == warned:
		c.enter(leaving)
	}
}

func (c *Conn) leaveIfDone() {
	if c.phase == leaving && c.streams.count == 0 {
		c.sayGoodbye(http2.ErrCodeNo)
	}
}

// sayGoodbye leaves the closing to the caller for a while, since a reset by TCP could overtake the last replies.
func (c *Conn) sayGoodbye(code http2.ErrCode) {
	if c.phase < left {
		c.wrote(c.framer.WriteGoAway(c.lastID, code, nil))
		c.enter(left)
	}
}

func (c *Conn) check() {
	if c.phase == ended {
		return
	}
	c.thread.After(checkEvery, c.check)
	now := c.thread.Now()
	for s := range c.streams.all {
		if s.deadline != 0 && now >= s.deadline {
			s.reset(http2.ErrCodeCancel)
		}
	}
	c.checkSilence(now)
	c.checkPhase(now)
	c.settle()
}

func (c *Conn) checkSilence(now time.Duration) {
	if signs := c.wire.Progress().Heard; signs != c.signs {
		c.signs, c.heardAt = signs, now
	}
	if silence := now - c.heardAt; silence > silenceLimit {
		c.wire.Fail(errSilent)
	} else if silence > pingAfter && silence <= pingAfter+2*checkEvery {
		c.wrote(c.framer.WritePing(false, [8]byte{}))
	}
}

func (c *Conn) checkPhase(now time.Duration) {
	if c.wasUsed || c.streams.count > 0 {
		c.usedAt, c.wasUsed = now, false
	}
	switch late := now-c.enteredAt >= grace; {
	case c.phase == left && late && (c.wire.Delivered() || now-c.enteredAt > silenceLimit):
		c.wire.Fail(errStaying)
	case c.phase == warned && late:
		c.enter(leaving)
	case c.phase == hushed && late, now-c.usedAt >= c.IdleTimeout, c.isTooOld(now - c.bornAt):
		c.warn()
	}
}

func (c *Conn) isTooOld(age time.Duration) bool {
	return c.MaxAge != 0 && (age >= c.MaxAge || c.options.SendsAway != nil && c.options.SendsAway(age))
}
