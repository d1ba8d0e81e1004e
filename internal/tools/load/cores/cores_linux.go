package cores

import (
	"sync"

	"golang.org/x/sys/unix"
)

// own returns the cores that the process had before it confined any thread.
var own = sync.OnceValue(func() (cores Set) {
	var mask unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mask) // without it, nothing is confined
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
})

func threadID() int { return unix.Gettid() }

func confine(thread int, cores Set) {
	var mask unix.CPUSet
	for _, core := range cores {
		mask.Set(core)
	}
	_ = unix.SchedSetaffinity(thread, &mask) // which refuses an empty mask
}
