//go:build !linux

package pool

import "time"

// A shortTimer doesn't sleep here, since Go's own timers could take a millisecond.
type shortTimer struct{}

func newShortTimer() *shortTimer { return &shortTimer{} }

func (*shortTimer) sleep(time.Duration) {}

func (*shortTimer) close() {}
