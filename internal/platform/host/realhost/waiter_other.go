//go:build !linux

package realhost

import "time"

// A waiter is what the loop sleeps in. Here it watches no descriptors, and its timer may be a millisecond late.
type waiter struct {
	alarm *time.Timer
	bell  chan struct{}
}

func newWaiter() (*waiter, error) { return &waiter{time.NewTimer(never), make(chan struct{}, 1)}, nil }

func (w *waiter) interrupt() {
	select {
	case w.bell <- struct{}{}:
	default:
	}
}

func (w *waiter) setAlarm(now, due time.Duration) { w.alarm.Reset(due - now) }

func (w *waiter) rest() {
	select {
	case <-w.alarm.C:
	case <-w.bell:
	}
}

func (*waiter) doze() (idle bool)     { return true }
func (*waiter) poll() (anyReady bool) { return false }
func (*waiter) serveReady()           {}
func (*waiter) release()              {}
