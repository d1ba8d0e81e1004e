//go:build slowdisk

package slowdisk

import (
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/host"
)

// From one SIGUSR2 to the next, each sync takes slowedBy longer.
const slowedBy = 100 * time.Millisecond

var slowed atomic.Bool

func init() {
	toggles := make(chan os.Signal, 1)
	signal.Notify(toggles, syscall.SIGUSR2)
	go func() {
		for range toggles {
			slowed.Store(!slowed.Load())
		}
	}()
}

// Wait comes before a sync.
func Wait() {
	if slowed.Load() {
		time.Sleep(slowedBy)
	}
}

// Later wraps what a loop calls when a synced write has ended.
func Later(loop host.Loop, done func(error)) func(error) {
	return func(err error) {
		if slowed.Load() {
			loop.After(slowedBy, func() { done(err) })
		} else {
			done(err)
		}
	}
}
