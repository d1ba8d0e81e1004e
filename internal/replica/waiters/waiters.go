// Package waiters holds a replica's rare waits, each for a condition of its own.
package waiters

import (
	"slices"
	"time"
)

type waiter struct {
	ready   func() bool
	expires time.Duration
	then    func()
}

// A List is checked after each entry, write, beat and tick. The zero value is empty.
type List struct{ waiting []waiter }

// Add calls then once ready reports true, which may be at once. It gives up silently when it expires, unless that is zero.
func (l *List) Add(ready func() bool, expires time.Duration, then func()) {
	if ready() {
		then()
	} else {
		l.waiting = append(l.waiting, waiter{ready, expires, then})
	}
}

// Check ends the waits that are ready.
func (l *List) Check() {
	waiting := l.waiting
	l.waiting = nil
	for _, w := range waiting {
		l.Add(w.ready, w.expires, w.then)
	}
}

// Expire drops the waits that have expired, and checks the rest.
func (l *List) Expire(now time.Duration) {
	l.waiting = slices.DeleteFunc(l.waiting, func(w waiter) bool { return w.expires != 0 && w.expires < now })
	l.Check()
}
