package pool

import (
	"time"

	"example.com/velocity/internal/coordinator"
)

const (
	// Calls that don't fit in the window wait in their flow. That absorbs a burst or a pause, but a backlog that stands for
	// burstFor is overload: then whatever has waited for sheddingWait is refused, so that the rest are served in time.
	// Calls with time to spare have a line of their own, which is no sign of overload, until they are in a coordinator.Hurry.
	burstFor     = 500 * time.Millisecond
	sheddingWait = 5 * time.Millisecond
	calmAfter    = time.Second
	sweepEvery   = time.Millisecond
	patientGrain = 50 * time.Millisecond // lets patient calls change lines together
)

// A flow is one caller's calls that the window holds back from one shard. Only its own backlog gets them refused.
type flow struct {
	route
	hurried, patient line
	patientWentLast  bool

	fullSince time.Duration // zero unless the window has held hurried calls back ever since
	shedAt    time.Duration
	usedAt    time.Duration // zero unless it is among the backlog's active flows
	taken     int           // its calls in the flush that is being gathered, which no coordinator counts yet
}

func (f *flow) length() int { return f.hurried.length() + f.patient.length() }

func (f *flow) add(w waitingCall, now time.Duration) {
	if w.limit = (w.deadline - coordinator.Hurry - sheddingWait).Truncate(patientGrain); w.limit > now {
		f.patient.add(w)
	} else {
		f.hurry(w)
	}
}

func (f *flow) hurry(w waitingCall) {
	w.limit = w.deadline
	f.hurried.add(w)
}

// takeNext has the lines take turns while room is short, so that neither starves the other. Otherwise calls keep their order.
func (f *flow) takeNext(allFit bool) waitingCall {
	if allFit || f.hurried.length() == 0 || f.patient.length() == 0 {
		f.patientWentLast = f.patient.since() < f.hurried.since()
	} else {
		f.patientWentLast = !f.patientWentLast
	}
	if f.patientWentLast {
		return f.patient.takeFirst()
	}
	return f.hurried.takeFirst()
}

// noteBacklog follows a flush. If that used all the room, the hurried calls that are left were held back.
func (f *flow) noteBacklog(usedAllRoom bool, now time.Duration) {
	if f.hurried.length() == 0 {
		f.fullSince = 0
	} else if f.fullSince == 0 && usedAllRoom {
		f.fullSince = now
	}
	f.hurried.compact()
	f.patient.compact()
}

// expire moves the calls that have no more time to spare to the hurried line, and refuses those that were held back until their deadline.
func (f *flow) expire(now time.Duration, refuse func(waitingCall)) {
	if f.patient.limit <= now {
		f.patient.sweep(now, func(w waitingCall) {
			w.since = now
			f.hurry(w)
		})
	}
	if f.fullSince != 0 && f.hurried.limit <= now+sweepEvery {
		f.hurried.sweep(now+2*sweepEvery, refuse)
	}
}

// shed refuses the excess, if the backlog is more than a burst, or more than most calls.
func (f *flow) shed(most int, now time.Duration, refuse func(waitingCall)) {
	if overloaded := now-f.fullSince > burstFor || now-f.shedAt < calmAfter || f.length() > most; f.fullSince != 0 && overloaded {
		for f.hurried.since() < now-sheddingWait {
			f.shedAt = now
			refuse(f.hurried.takeFirst())
		}
	}
	if l := &f.patient; f.length() > most { // those that have waited for longer than a burst keep their places
		for l.length() > 0 && now-l.waiting[len(l.waiting)-1].since <= burstFor {
			refuse(l.takeLast())
		}
	}
	if f.hurried.length() == 0 {
		f.fullSince = 0
	}
}
