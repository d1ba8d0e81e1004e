package thread

import (
	"fmt"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ownCores returns the cores that the process may run on, or nil.
func ownCores() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// confine may fail, as when the thread has ended. It then stays where it is.
func confine(thread int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(thread, &set)
}

func allThreads() (threads []int) {
	folders, _ := os.ReadDir("/proc/self/task") // without them, none is confined
	for _, folder := range folders {
		if id, err := strconv.Atoi(folder.Name()); err == nil {
			threads = append(threads, id)
		}
	}
	return threads
}

func currentCore() int {
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return int(core)
}

// usageOf returns zero if the kernel doesn't say.
func usageOf(thread int) (u usage) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	var ran, waited int64
	_, _ = fmt.Sscan(string(text), &ran, &waited)
	return usage{time.Duration(ran), time.Duration(waited)}
}
