//go:build !linux

package load

import "time"

// sleep is precise only on Linux. The report shows how late the generator was.
func sleep(d time.Duration) { time.Sleep(d) }
