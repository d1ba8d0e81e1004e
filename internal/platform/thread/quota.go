package thread

import (
	"math"
	"sync/atomic"
)

var quotaBits atomic.Uint64

// SetQuota says how many cores' worth of time the kernel lets the process use, or with zero that there is no limit.
// It comes before AllotCores, and before any NewVigil. A quota that the process's cores can't use up counts as none.
func SetQuota(cores float64) {
	if cores >= float64(len(ownCores())) {
		cores = 0
	}
	quotaBits.Store(math.Float64bits(cores))
}

// Quota returns what SetQuota has kept. A process that uses it up is stopped whole for the rest of the kernel's period,
// which is usually 100 ms.
func Quota() float64 { return math.Float64frombits(quotaBits.Load()) }
