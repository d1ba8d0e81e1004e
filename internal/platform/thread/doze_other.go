//go:build !linux

package thread

import "sync/atomic"

// Here a thread goes straight to resting.
func doze(*atomic.Uint32) (idle bool) { return true }

func rouse(*atomic.Uint32) {}
