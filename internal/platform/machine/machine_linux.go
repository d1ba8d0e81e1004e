package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Memory returns the bytes that this process may use: the machine's, or its control group's if that is less.
func Memory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for a bad pointer
	return min(int64(info.Totalram)*int64(info.Unit), groupLimit(os.DirFS("/")))
}

// ReadCPU returns zero for whatever the kernel doesn't say.
func ReadCPU() CPUTotals { return readCPU(os.DirFS("/")) }

func readCPU(root fs.FS) (totals CPUTotals) {
	if cores, folder := groupQuota(root); cores > 0 {
		totals.Quota, totals.Throttles = cores, groupThrottles(root, folder)
	}
	const stealColumn, clockTick = 8, 10 * time.Millisecond
	allCores, _, _ := strings.Cut(readText(root, "proc/stat"), "\n")
	if columns := strings.Fields(allCores); len(columns) > stealColumn {
		ticks, _ := strconv.ParseInt(columns[stealColumn], 10, 64)
		totals.Stolen = time.Duration(ticks) * clockTick
	}
	return totals
}

// Pin confines the process to some CPUs.
func Pin(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	// A new thread takes after its parent, so the second pass catches any that began during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pinning to CPUs %v: %w", cpus, err)
			}
		}
	}
	runtime.GOMAXPROCS(set.Count())
	return nil
}

// ChildAttributes puts a child in a process group of its own, and ends it with the thread that starts it, so also if this process dies.
func ChildAttributes() *unix.SysProcAttr {
	return &unix.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL}
}
