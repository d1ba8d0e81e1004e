//go:build !slowdisk

package slowdisk

import "example.com/velocity/internal/platform/host"

// Wait comes before a sync.
func Wait() {}

// Later wraps what a loop calls when a synced write has ended.
func Later(_ host.Loop, done func(error)) func(error) { return done }
