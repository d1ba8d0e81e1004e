package host

import "time"

// A Sleeper is a Host whose jobs run side by side, so that one may wait for the clock or for another.
// A simulated host isn't one.
type Sleeper interface {
	// Sleep holds up the job that calls it. It may end early, and unlike time.Sleep, doesn't round up to a millisecond.
	Sleep(d time.Duration)
}
