package coordinator

import "time"

const (
	// costPerCall is about what each call of a flush adds to the others' time, in the caller alone. That counts as prompt.
	costPerCall = 15 * time.Microsecond
	// A shard counts as overloaded until limitFor after the last sign of it.
	limitFor = time.Second
	// If answers stay slow even then, this caller's queue isn't the cause, and up to mostLeeway more counts as prompt.
	// With queueAllowance, that is still short of a replica's patience for confirmations.
	mostLeeway = 150 * time.Millisecond
	// A call with this much time would rather wait, so it is held to the limit only after the shard itself has refused.
	patientTimeout = 10 * time.Second
	// overloadPause is how long a shard that refused an event as overloaded is sent no other.
	overloadPause = 20 * time.Millisecond
	// growthPerAnswer raises a limit by an eighth in each round trip.
	growthPerAnswer = 0.125
)

// A limit bounds the calls in flight on an overloaded shard, so that its queues stay short however many callers it has.
// It goes only by answers: a shard that is silent is in trouble of another kind, and events must reach their other shards.
type limit struct {
	inFlight    int
	calls       float64
	until       time.Duration
	slowSince   time.Duration // zero after a prompt answer
	cutAt       time.Duration
	leeway      time.Duration
	pausedUntil time.Duration
}

func (l *limit) reached(call *Call, now time.Duration) bool {
	applies := now < l.until && (call.Timeout < patientTimeout || now < l.pausedUntil+limitFor)
	return call.Write && now < l.pausedUntil || applies && l.inFlight >= int(l.calls)
}

// refused starts again from the least, since the other shards have to forward every event that this one refuses.
func (l *limit) refused(t *tuning, now time.Duration) {
	l.calls, l.until, l.pausedUntil = t.leastLimit, now+limitFor, now+overloadPause
}

// answered takes the time that a part took, and the longest that counts as prompt.
func (l *limit) answered(t *tuning, took, prompt, now time.Duration) {
	if took <= prompt {
		l.leeway = 0
	}
	prompt += l.leeway
	inForce := now < l.until
	switch {
	case took <= prompt:
		l.slowSince = 0
		if inForce && l.inFlight >= int(l.calls)/2 {
			l.calls, l.until = l.calls+growthPerAnswer, now+limitFor
		}
	case inForce:
		l.cut(t, took, prompt, now)
	case l.slowSince == 0:
		l.slowSince = now
	case now-l.slowSince >= t.slowFor:
		l.calls, l.slowSince, l.cutAt = float64(l.inFlight), 0, 0
		l.cut(t, took, prompt, now)
	}
}

// cut ignores the calls that started before the last cut, which can't show its effect.
func (l *limit) cut(t *tuning, took, prompt, now time.Duration) {
	l.until = now + limitFor
	if now-took < l.cutAt {
		return
	}
	if l.calls <= t.leastLimit {
		l.leeway = min(l.leeway+took-prompt+t.queueAllowance/2, mostLeeway)
	}
	l.calls, l.cutAt = max(l.calls*float64(prompt)/float64(took), t.leastLimit), now
}
