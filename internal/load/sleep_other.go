//go:build !linux

package load

import "time"

// ownThread does nothing here: only Linux gets precise pacing. The report shows how late the generator was.
func ownThread() {}

func sleep(d time.Duration) { time.Sleep(d) }
