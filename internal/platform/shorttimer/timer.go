// Package shorttimer has a timer for waits of less than a millisecond.
package shorttimer

import "time"

// A plainTimer is Go's own, which may be up to a millisecond late.
type plainTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newPlainTimer() *plainTimer { return &plainTimer{time.NewTimer(0), make(chan struct{})} }

// Set replaces any earlier setting.
func (t *plainTimer) Set(d time.Duration) { t.timer.Reset(d) }

// Wait reports false once the timer is closed.
func (t *plainTimer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *plainTimer) Close() { close(t.closed) }
