package inline

import "time"

// speedSpan of work gives one measure of a worker's speed.
const speedSpan = 20 * time.Millisecond

// A speed holds only for a worker that is kept busy: one that rests no more than mostRest in a span.
// The rows that come after more rest may be nothing like those that were measured.
const mostRest = speedSpan / 4

// A speedometer finds how many bytes of rows a worker does in a second. That varies a thousandfold with the features, the keys and the cores.
type speedometer struct {
	bytes  int64
	took   time.Duration
	former int64

	resting           bool
	restBegan, rested time.Duration
}

// rest notes that the worker has nothing to do. It returns when its speed lapses, if nothing comes.
func (s *speedometer) rest(now time.Duration) (lapses time.Duration) {
	s.resting, s.restBegan = true, now
	return now + mostRest - s.rested
}

// resume notes that it has work again. If the speed has lapsed, it measures afresh.
func (s *speedometer) resume(now time.Duration) (lapsed bool) {
	if s.resting {
		s.resting, s.rested = false, s.rested+max(now-s.restBegan, 0)
	}
	if lapsed = s.rested > mostRest; lapsed {
		*s = speedometer{}
	}
	return lapsed
}

// note takes a turn. At the end of each span but the first it returns the better of the last two speeds, so that one stall doesn't count. Otherwise it returns zero.
func (s *speedometer) note(bytes int, took time.Duration) (speed int64) {
	s.bytes, s.took = s.bytes+int64(bytes), s.took+took
	if bytes == 0 || s.took < speedSpan {
		return 0
	}
	latest := int64(float64(s.bytes)/s.took.Seconds()) + 1
	if s.former != 0 {
		speed = max(latest, s.former)
	}
	*s = speedometer{former: latest}
	return speed
}
