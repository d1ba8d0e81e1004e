//go:build !unix

package realhost

import "time"

// cpuTime is unknown here, where only the client runs.
func cpuTime() time.Duration { return 0 }
