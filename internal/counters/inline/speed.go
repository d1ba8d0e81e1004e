package inline

import "time"

// speedSpan of work gives one measure of a worker's speed.
const speedSpan = 20 * time.Millisecond

// A speedometer finds how many bytes of rows a worker does in a second. That varies a thousandfold with the features, the keys and the cores.
type speedometer struct {
	bytes  int64
	took   time.Duration
	former int64
}

// note takes a turn. At the end of a span it returns the better of the last two speeds, so that one stall doesn't count. Otherwise it returns zero.
func (s *speedometer) note(bytes int, took time.Duration) (speed int64) {
	s.bytes, s.took = s.bytes+int64(bytes), s.took+took
	if bytes == 0 || s.took < speedSpan {
		return 0
	}
	latest := int64(float64(s.bytes)/s.took.Seconds()) + 1
	speed, *s = max(latest, s.former), speedometer{former: latest}
	return speed
}
