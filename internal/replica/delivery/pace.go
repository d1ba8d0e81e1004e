package delivery

import (
	"time"

	"example.com/velocity/internal/model/cluster"
)

const (
	// A round of delivery can cost every other shard a write to its log, so rounds are rarer the more shards there are.
	roundPerShard = 10 * time.Millisecond
	longestRound  = 2 * time.Second
	// restPerOffer follows a large cluster's round, for each shard that it had rows for. That bounds a leader's offers a second.
	restPerOffer = 50 * time.Millisecond
	// calmAfter so long without an unconfirmed frame, an overload is taken to be over. That outlasts a
	// call of the default timeout, and the wait for its confirmation.
	calmAfter = 1500 * time.Millisecond
)

// ConfirmationWait is how long a frame is given to be confirmed, which saves forwarding it. It is longer in a large cluster,
// where frames come seldom, and a busy leader reads its many callers unevenly.
func ConfirmationWait(m *cluster.Map) time.Duration {
	if m.Large() {
		return 500 * time.Millisecond
	}
	return 250 * time.Millisecond
}

// betweenRounds is the time between a large cluster's rounds.
func betweenRounds(m *cluster.Map) time.Duration {
	return min(max(time.Duration(len(m.Shards))*roundPerShard, ConfirmationWait(m)), longestRound)
}

// A rest keeps a large cluster's deliveries from feeding the overload that left frames unconfirmed. So it is cut short
// once no more of those come. If more do come after that, deliveries may be the cause, and the next rest is taken whole.
type rest struct {
	until          time.Duration
	owed           uint64 // the latest entry with rows to deliver
	owedAt         time.Duration
	hurried, whole bool
}

func (r *rest) noteOwed(owed uint64, now time.Duration) {
	if owed != r.owed {
		r.owed, r.owedAt, r.whole = owed, now, r.hurried
	}
}

func (r *rest) noteOffer(now time.Duration) { r.until = max(r.until, now) + restPerOffer }

// end reports whether a round may start.
func (r *rest) end(now time.Duration) bool {
	switch {
	case now >= r.until:
		r.hurried, r.whole = r.hurried && !r.whole, false
	case r.whole || now-r.owedAt < calmAfter:
		return false
	default:
		r.until, r.hurried = now, true
	}
	return true
}
