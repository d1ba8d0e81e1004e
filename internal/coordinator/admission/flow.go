package admission

import "time"

const (
	// Hurry is the time left at which a call stops waiting for an overloaded shard.
	Hurry = time.Second

	// Waiting absorbs a burst or a pause. But a flow whose calls have been held back for burstFor is overloaded, as is one whose
	// shard says so. Until calmAfter later, whatever has waited for sheddingWait is refused, so that the rest are served in time.
	burstFor     = 500 * time.Millisecond
	sheddingWait = 5 * time.Millisecond
	calmAfter    = time.Second
	patientGrain = 50 * time.Millisecond // lets patient calls change lines together
)

// A Flow is the calls of one route: a window of them in flight, and those that it holds back.
type Flow[C any] struct {
	window
	gate   *Gate[C]
	places places
	// Calls with time to spare have a line of their own, which is no sign of overload, until they are in a Hurry.
	hurried, patient line[C]
	patientWentLast  bool

	fullSince    time.Duration // zero unless hurried calls have been held back ever since
	overloadedAt time.Duration
	listed, due  bool // among the gate's flows of those names
}

// InFlight returns how many calls have entered and not left.
func (f *Flow[C]) InFlight() int { return f.inFlight }

// Enter counts a call that is sent.
func (f *Flow[C]) Enter(now time.Duration) { f.inFlight, f.probedAt = f.inFlight+1, now }

// Leave follows the end of the shard's work for a call. Gate.Advance should come soon.
func (f *Flow[C]) Leave() {
	f.inFlight--
	if f.listed && !f.due {
		f.due, f.gate.due = true, append(f.gate.due, f)
	}
}

// NoteDeclined says that the shard had no room for calls that were sent at some time.
func (f *Flow[C]) NoteDeclined(sentAt, now time.Duration) {
	f.halve(sentAt, now)
	f.overloadedAt = now
}

func (f *Flow[C]) length() int { return f.hurried.Len() + f.patient.Len() }

func (f *Flow[C]) add(w waiting[C], now time.Duration) {
	w.since, w.limit = now, (w.deadline - Hurry - sheddingWait).Truncate(patientGrain)
	if w.limit > now {
		f.patient.add(w)
		return
	}
	if f.hurried.Len() == 0 {
		f.fullSince = now
	}
	w.limit = w.deadline
	f.hurried.add(w)
}

// takeNext has the lines take turns, so that neither starves the other.
func (f *Flow[C]) takeNext() waiting[C] {
	f.patientWentLast = f.hurried.Len() == 0 || f.patient.Len() > 0 && !f.patientWentLast
	if f.patientWentLast {
		return f.patient.TakeFirst()
	}
	return f.hurried.TakeFirst()
}

// expire moves the calls that have no more time to spare to the hurried line, and refuses those that are at their deadline.
func (f *Flow[C]) expire(now time.Duration, refuse func(waiting[C])) {
	if f.patient.limit <= now {
		f.patient.sweep(now, func(w waiting[C]) { f.add(w, now) })
	}
	if f.hurried.limit <= now+tickEvery {
		f.hurried.sweep(now+2*tickEvery, refuse)
	}
}

// shed refuses the excess of a flow that is overloaded. One that takes too much memory also loses its latest patient calls.
func (f *Flow[C]) shed(tooLong bool, now time.Duration, refuse func(waiting[C])) {
	if tooLong || now-f.fullSince > burstFor || f.overloadedAt != 0 && now-f.overloadedAt < calmAfter {
		for f.hurried.since() < now-sheddingWait {
			f.overloadedAt = now
			refuse(f.hurried.TakeFirst())
		}
	}
	for l := &f.patient; tooLong && l.Len() > 0 && now-l.At(l.Len()-1).since <= burstFor; {
		refuse(l.TakeLast())
	}
}
