//go:build !linux

package shorttimer

// A Timer is precise only on Linux.
type Timer = plainTimer

// New returns a timer that must be closed.
func New() *Timer { return newPlainTimer() }
