package pool

import (
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/limits"
)

// A node's clock dates the arrival of its calls, and replicas can't tell a slow clock from a call that has waited. So a node's
// pool refuses calls while that clock is behind. A client leaves all judging of its clock to the nodes.

// NoteAgreedTime gives a node's own pool a time that a majority has just agreed with, in Unix milliseconds.
func (p *Pool) NoteAgreedTime(agreed int64) {
	p.leastOffset.Store(agreed - (p.host.Now() + limits.ClockTolerance).Milliseconds())
}

// datesTooEarly reports that a call which has just begun would be dated by a clock that is behind the cluster's.
// The monotonic clock carries the cluster's time on, so the first call after a step of the wall clock shows that.
// Replicas refuse a clock that is ahead.
func (p *Pool) datesTooEarly(call *coordinator.Call, now time.Duration) bool {
	return call.AsOf-now.Milliseconds() < p.leastOffset.Load()
}

// DialedWithWrongClock reports that the node which introduced the cluster had another time than this machine.
func (p *Pool) DialedWithWrongClock() bool { return p.succession.wrongClock }

// isOutside reports that a clock, which may be missing, showed a time that is too far from all those between two moments.
func isOutside(clock int64, from, to time.Time) bool {
	return clock != 0 && (clock < from.Add(-limits.ClockTolerance).UnixMilli() || clock > to.Add(limits.ClockTolerance).UnixMilli())
}
