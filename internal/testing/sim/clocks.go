package sim

import "time"

// Wall returns the true time, leaps included.
func (w *world) Wall() int64 { return w.Scheduler.Wall() + w.leapt.Milliseconds() }

// leap moves the true time and every wall clock forward. That ages the data as waiting would, and costs nothing.
func (sab *saboteur) leap(by time.Duration) {
	sab.note("all clocks leap %v", by)
	sab.leapt += by
	for _, g := range sab.ledger.groups {
		g.closed = true
	}
	for _, m := range sab.machines {
		if m.up() {
			m.host.SetClockOffset(sab.leapt + m.clockOffset)
		}
	}
}

// setClock gives a caller the clock of the node beside it, if that is grossly wrong, and returns its reading.
func (c *caller) setClock() int64 {
	offset := c.w.leapt
	if c.beside != 0 && c.w.machines[c.beside-1].clockOffset.Abs() > time.Hour {
		offset += c.w.machines[c.beside-1].clockOffset
	}
	c.host.SetClockOffset(offset)
	return c.host.Wall()
}
