package realhost

import (
	"sync"
	"time"
)

const (
	busyPercent = 70
	// shortestSpan is the least time that a verdict is drawn from.
	shortestSpan = 500 * time.Millisecond
)

// A loadMeter judges how busy the cores have been since it was last asked.
type loadMeter struct {
	mu       sync.Mutex
	at, used time.Duration
	verdict  bool
}

// busy takes the time, and the CPU time that an average core has given the process so far.
func (m *loadMeter) busy(now, used time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if span := now - m.at; span >= shortestSpan {
		m.at, m.used, m.verdict = now, used, used-m.used > span/100*busyPercent
	}
	return m.verdict
}
