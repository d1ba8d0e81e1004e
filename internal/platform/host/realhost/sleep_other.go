//go:build !linux

package realhost

import "time"

// Sleep implements host.Sleeper, as exactly as Go's timers allow.
func (*Host) Sleep(d time.Duration) { time.Sleep(d) }
