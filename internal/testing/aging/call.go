package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	resendAfter = 5 * time.Millisecond
	patience    = 2 * time.Minute
)

// A call sends one request until its answer is wholly ok, and checks each answer.
type call struct {
	driver.Exchange
	checker  *check.Checker
	transmit func()
	finished chan<- *call

	event   *check.Event
	attempt check.Attempt
	began   time.Time
	checked int // values that the last answer had held to both bounds
	err     error
}

func newCall(way driver.Driver, checker *check.Checker, finished chan<- *call) *call {
	c := &call{checker: checker, finished: finished}
	c.Done = c.answered
	c.transmit = way.Bind(&c.Exchange)
	return c
}

// start sends the Request as a copy of the event.
func (c *call) start(event *check.Event) {
	c.event, c.began = event, time.Now()
	c.send()
}

func (c *call) send() {
	c.checker.Begin(&c.attempt, &c.Request, c.event, time.Now().UnixMilli())
	c.transmit()
}

func (c *call) answered() {
	verdict := c.checker.End(&c.attempt, &c.Reply, time.Now().UnixMilli())
	c.checked, c.err = verdict.Values, errors.Join(verdict.Wrong, c.Reply.Err)
	flagged := slices.IndexFunc(c.Reply.Values, func(v answer.Value) bool { return v.Status != "" && v.Status != answer.OK })
	ok := flagged < 0 && (c.Request.Class == traffic.Read || c.Reply.Outcome == answer.Stored)
	if !ok && c.err == nil {
		if time.Since(c.began) < patience {
			time.AfterFunc(resendAfter, c.send)
			return
		}
		c.err = fmt.Errorf("a request had no ok answer for %v; the last was %+v", patience, c.Reply)
	}
	c.finished <- c
}
