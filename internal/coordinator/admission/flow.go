package admission

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
)

const (
	// calmAfter is how long a decline or a late answer is remembered.
	calmAfter = time.Second
	// Kinds that have grown are a flood once they make floodShare of a gate's calls.
	floodShare = 0.25
)

// A Flow is the calls of one route: a window of them in flight, and those that it holds back.
type Flow[C any] struct {
	window
	gate   *Gate[C]
	shard  cluster.ShardID
	demand *demand // its caller's
	places places

	lines       []*line[C]
	length      int // of all lines
	declinedAt  time.Duration
	listed, due bool // it is in Gate.listed, and in Gate.due
}

// InFlight returns how many calls have entered and not left.
func (f *Flow[C]) InFlight() int { return f.inFlight }

// Enter counts a call that is sent.
func (f *Flow[C]) Enter(now time.Duration) {
	f.inFlight, f.probedAt = f.inFlight+1, now
	f.peak = max(f.peak, f.inFlight)
}

// Leave gives up a call's place, once the shard has no more work for it. Gate.Advance should come soon.
func (f *Flow[C]) Leave() {
	f.inFlight--
	if f.listed && !f.due {
		f.due, f.gate.due = true, append(f.gate.due, f)
	}
}

// NoteDeclined says that the shard had no room for calls that were sent at some time.
func (f *Flow[C]) NoteDeclined(sentAt, now time.Duration) {
	f.halve(sentAt, now)
	f.declinedAt = now
}

// lastStart returns when a call must leave to be answered in time. One that has half of its time may always try.
func (f *Flow[C]) lastStart(t *Ticket) time.Duration {
	return t.Deadline - min(f.expected(), t.budget()/2)
}

func (f *Flow[C]) add(w waiting[C], now time.Duration) {
	k := f.demand.kindOf(&w.Ticket, now)
	w.since, w.limit = now, f.lastStart(&w.Ticket)
	if k.urgency == patient {
		w.limit = w.patientUntil()
	}
	l := f.lineOf(k)
	l.join(w)
	f.length, l.held = f.length+1, l.held+1
	f.noteHeld(now)
}

func (f *Flow[C]) lineOf(k *kind) *line[C] {
	i := slices.IndexFunc(f.lines, func(l *line[C]) bool { return l.kind == k })
	if i < 0 {
		i, f.lines = len(f.lines), append(f.lines, &line[C]{kind: k})
	}
	return f.lines[i]
}

// noteOffer counts a call that has just come, perhaps too late already. It returns the ration of its kind.
func (f *Flow[C]) noteOffer(k *kind, t *Ticket, tooLate bool, now time.Duration) Ration {
	if k.urgency == patient { // it can wait for room
		return Ration{}
	}
	l := f.lineOf(k)
	if l.note(t, tooLate, f.gate.excuses(k), now); l.share != 0 || t.Overrun { // so calls are being held back, by their callers
		f.noteHeld(now)
	}
	return Ration{f.shard, uint8(l.parts())}
}

// noteHeld says that calls can't leave at once.
func (f *Flow[C]) noteHeld(now time.Duration) {
	f.demand.heldIn.mark(now-f.demand.began, period)
	f.gauge.noteHeld(now)
}

// admits reports whether a call that has just come may leave without waiting.
func (f *Flow[C]) admits(k *kind, now time.Duration) bool {
	if f.length == 0 {
		return f.hasRoom(1, now)
	}
	return k.urgency != patient && f.lineOf(k).Len() == 0 && f.favors(k, now) && f.hasRoom(overdraft, now)
}

// favors reports that calls of a kind that has grown more are waiting.
func (f *Flow[C]) favors(k *kind, now time.Duration) bool {
	own := f.demand.excess(k, now)
	return slices.ContainsFunc(f.lines, func(l *line[C]) bool { return l.Len() > 0 && f.demand.excess(l.kind, now) > own })
}

// precedes orders lines that have calls: first the kind that has grown least, and of equals the one that has waited longest.
func (f *Flow[C]) precedes(a, b *line[C], now time.Duration) bool {
	return cmp.Or(cmp.Compare(f.demand.excess(a.kind, now), f.demand.excess(b.kind, now)), cmp.Compare(a.At(0).since, b.At(0).since)) < 0
}

// takeNext serves the first line. One that is being shed gives its newest call, which has the most time left.
func (f *Flow[C]) takeNext(now time.Duration) waiting[C] {
	var next *line[C]
	for _, l := range f.lines {
		if l.Len() > 0 && (next == nil || f.precedes(l, next, now)) {
			next = l
		}
	}
	f.length--
	if f.sheds(next, now) {
		return next.TakeLast()
	}
	return next.TakeFirst()
}

// sheds reports that a line, which has calls, faces a lasting overload and is the one to give way.
func (f *Flow[C]) sheds(l *line[C], now time.Duration) bool {
	return l.kind.urgency != patient && (l.hasStood(now) || f.wasDeclined(now)) && !f.favors(l.kind, now)
}

func (f *Flow[C]) wasDeclined(now time.Duration) bool {
	return f.declinedAt != 0 && now-f.declinedAt < calmAfter
}

func (f *Flow[C]) whyShed(now time.Duration) Cause {
	if f.wasDeclined(now) {
		return ShardFull
	}
	return ShardBusy
}

// expire moves the calls that have no more time to spare to another line, and refuses those that would be late by the next tick.
func (f *Flow[C]) expire(now time.Duration) {
	for _, l := range f.lines {
		if l.kind.urgency == patient {
			l.sweep(now, func(w waiting[C]) {
				f.length--
				f.add(w, now)
			})
		} else {
			l.sweep(now+tickEvery, func(w waiting[C]) { f.refuse(l, w, TooLate, now) })
		}
	}
}

// shed refuses the excess of the lines that are overloaded. A flow that takes too much memory also loses its latest patient calls.
func (f *Flow[C]) shed(tooLong bool, now time.Duration) {
	cause := f.whyShed(now)
	if tooLong {
		cause = TooMany
	}
	for _, l := range f.lines {
		if l.kind.urgency == patient {
			for tooLong && l.Len() > 0 && now-l.At(l.Len()-1).since <= Hurry/2 {
				f.refuse(l, l.TakeLast(), cause, now)
			}
			continue
		}
		for l.Len() > 0 && (tooLong || f.sheds(l, now)) && now-l.At(0).since > l.At(0).sheddingWait() {
			l.shedAt = now
			f.refuse(l, l.TakeFirst(), cause, now)
		}
	}
}

// refuse takes a call that has just left one of the lines.
func (f *Flow[C]) refuse(from *line[C], w waiting[C], cause Cause, now time.Duration) {
	from.noteShed(now)
	f.length--
	f.gate.group.waiting.Add(-1)
	f.gate.refuse(w.call, cause, now)
}
