package pool

import (
	"time"

	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/platform/host"
)

// newTimerAlarm returns a relay's SetAlarm, which rings on a goroutine of its own.
func newTimerAlarm(clock host.Host, ring func()) func(at time.Duration) {
	timer := time.AfterFunc(relay.Never, ring)
	return func(at time.Duration) {
		if at == relay.Never {
			timer.Stop()
		} else {
			timer.Reset(at - clock.Now())
		}
	}
}

// A threadAlarm is a relay's alarm on a thread, whose timers can't be stopped. So one that comes too early sets another.
type threadAlarm struct {
	thread      host.Host
	ring        func()
	at, timerAt time.Duration
}

func (a *threadAlarm) set(at time.Duration) {
	a.at = at
	if at < a.timerAt {
		a.timerAt = at
		a.thread.After(at-a.thread.Now(), func() { a.check(at) })
	}
}

func (a *threadAlarm) check(timerAt time.Duration) {
	if timerAt != a.timerAt {
		return
	}
	a.timerAt = relay.Never
	if a.at <= a.thread.Now() {
		a.ring()
	} else {
		a.set(a.at)
	}
}
