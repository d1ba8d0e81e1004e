package admission

import "time"

// Hurry is the time left at which a call stops waiting for an overloaded shard.
const Hurry = time.Second

// A Ticket is what a gate knows of a call.
type Ticket struct {
	Caller int
	Writes bool
	Type   uint8 // of its event
	// Rationed says that its caller keeps to the rations that it is told.
	Rationed bool
	// Overrun says that it has queued for a thread which has long had more calls than it can read.
	Overrun bool
	// Timeout is all the time that the call had. Some may have passed in sockets and queues.
	Timeout, Deadline time.Duration
}

// HasQueued reports that a call has waited in its socket for longer than it would if its thread kept up.
func HasQueued(waited, timeout time.Duration) bool { return waited >= min(timeout, Hurry)/8 }

// budget is the part of the call's timeout for which it is in a Hurry. Every wait is a share of that.
func (t *Ticket) budget() time.Duration { return min(t.Timeout, Hurry) }

func (t *Ticket) arrival() time.Duration { return t.Deadline - t.Timeout }

// standsFor returns how many calls its caller has made for each that it has sent.
func (t *Ticket) standsFor(r Ration) float64 {
	if !t.Rationed || r.Share == 0 {
		return 1
	}
	return WholeShare / float64(r.Share)
}

// An urgency sorts calls by their timeouts, so that none waits behind others that can wait far longer.
type urgency uint8

const (
	urgent  urgency = iota // up to a 64th of Hurry, as a scorer's calls are
	brisk                  // up to an eighth
	hurried                // the rest
	patient                // with more than Hurry left
)

func (t *Ticket) urgency(now time.Duration) urgency {
	switch {
	case t.Timeout <= Hurry/64:
		return urgent
	case t.Timeout <= Hurry/8:
		return brisk
	case t.Timeout <= Hurry || t.patientUntil() <= now:
		return hurried
	}
	return patient
}

func (t *Ticket) patientUntil() time.Duration {
	const grain = 50 * time.Millisecond // lets patient calls change lines together
	return (t.Deadline - Hurry - t.sheddingWait()).Truncate(grain)
}

// sheddingWait is how long the call waits in a line that is being shed. Such a line only has to keep its window full.
func (t *Ticket) sheddingWait() time.Duration { return max(t.budget()/200, tickEvery) }
