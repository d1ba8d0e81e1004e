package pool

import "time"

// A plainTimer is Go's own, which may be up to a millisecond late.
type plainTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newPlainTimer() *plainTimer { return &plainTimer{time.NewTimer(0), make(chan struct{})} }

// set replaces any earlier setting.
func (t *plainTimer) set(d time.Duration) { t.timer.Reset(d) }

// wait reports false once the timer is closed.
func (t *plainTimer) wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *plainTimer) close() { close(t.closed) }
