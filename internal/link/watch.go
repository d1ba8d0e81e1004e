package link

import "time"

// Patience is counted in checks, not by the clock, so that a process that was paused doesn't blame the other end.
const (
	keepAliveEvery = 200 * time.Millisecond
	silentChecks   = 5
	stalledChecks  = 25
)

// A watch remembers a connection's counters from one check to the next.
type watch struct {
	timer           *time.Timer
	reads, writes   uint64
	silent, stalled int // checks in a row
}

// observe returns whether nothing was written since the last check, and any reason to give up.
func (w *watch) observe(reads, writes uint64, writing bool) (idle bool, err error) {
	idle = writes == w.writes
	w.silent = extend(w.silent, reads == w.reads && reads%2 == 1)
	w.stalled = extend(w.stalled, idle && writing)
	w.reads, w.writes = reads, writes
	switch {
	case w.silent >= silentChecks:
		err = ErrSilent
	case w.stalled >= stalledChecks:
		err = ErrStalled
	}
	return idle, err
}

func extend(run int, goesOn bool) int {
	if goesOn {
		return run + 1
	}
	return 0
}

// untilNextCheck puts the checks of all connections on one grid, so that an idle process wakes once for them all.
func untilNextCheck() time.Duration {
	return time.Until(time.Now().Add(keepAliveEvery).Round(keepAliveEvery))
}

// check closes a connection that makes no progress, and keeps a quiet one alive.
func (c *Conn) check() {
	c.mu.Lock()
	idle, err := c.watch.observe(c.reads.Load(), c.writes.Load(), c.writing)
	if err != nil {
		c.failLocked(err)
	}
	if c.err == nil {
		c.watch.timer.Reset(untilNextCheck())
	}
	c.mu.Unlock()
	if idle {
		c.Send(nil)
	}
}
