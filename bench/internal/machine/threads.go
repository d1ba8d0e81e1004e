package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Thread is what one has done so far.
type Thread struct {
	Name   string
	Ran    time.Duration
	Waited time.Duration // for a core
}

// Threads returns the threads of some processes, by their folders in /proc. It passes over any that end meanwhile.
func Threads(pids ...int) map[string]Thread {
	threads := map[string]Thread{}
	for _, pid := range pids {
		folders, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // the pattern is well formed
		for _, folder := range folders {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // all of them take milliseconds, on a core where the generator polls
			name, nameErr := os.ReadFile(filepath.Join(folder, "comm"))
			times, timesErr := os.ReadFile(filepath.Join(folder, "schedstat"))
			if columns := strings.Fields(string(times)); nameErr == nil && timesErr == nil && len(columns) > 1 {
				threads[folder] = Thread{strings.TrimSpace(string(name)), time.Duration(number(columns[0])), time.Duration(number(columns[1]))}
			}
		}
	}
	return threads
}
