package coordinator

import (
	"slices"
	"time"
)

// The cluster goes on working for a call whose time has run out. If the call gave up its place in the window then, a caller
// with a short timeout could queue any amount of such work, and would confirm none of its frames. So a stand-in keeps the
// call's place until its frames are answered. A stand-in sends nothing.

// lingerFor is how long after a call's start its stand-in gives up.
const lingerFor = time.Second

// linger has a stand-in take the place of a call that is ending, if answers may still come for all that it lacks.
func (c *Coordinator) linger(call *Call, now time.Duration) bool {
	if c.closed || call.unresolved == 0 || call.recalling() || now-call.startedAt >= lingerFor || !c.view.awaitsAnswers(call, now) {
		return false
	}
	standIn := &Call{Map: call.Map, Write: call.Write, Caller: call.Caller, Waited: call.Waited, Done: func() {}, progress: call.progress}
	standIn.parts, standIn.seats, standIn.standsIn = slices.Clone(call.parts), slices.Clone(call.seats), true
	standIn.deadline, standIn.retryAt = call.startedAt+lingerFor, now+LongestPause
	for _, s := range call.seats {
		r := &s.frame.rows[s.row]
		i := slices.IndexFunc(call.parts, func(p part) bool { return p.Shard == r.part.Shard })
		*r = row{call: standIn, part: &standIn.parts[i]}
	}
	clear(call.seats)
	c.active[call.position], call.seats = standIn, call.seats[:0]
	return true
}
