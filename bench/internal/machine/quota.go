package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	cpuGroups = "/sys/fs/cgroup/cpu"
	// quotaPeriod is the kernel's default, in microseconds.
	quotaPeriod = 100_000
)

// A Quota is a control group that limits the CPU time of the programs in it.
type Quota string

// NewQuota makes one of so many cores' worth. It needs root, and the first version of control groups.
func NewQuota(cores int) (Quota, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(filepath.Join(cpuGroups, cpuGroupIn(string(own))), "velocity-bench-")
	if err != nil {
		return "", fmt.Errorf("a CPU quota needs root, and control groups of version 1: %w", err)
	}
	if err := os.WriteFile(filepath.Join(dir, "cpu.cfs_quota_us"), []byte(strconv.Itoa(cores*quotaPeriod)), 0o600); err != nil {
		return "", errors.Join(err, os.Remove(dir))
	}
	return Quota(dir), nil
}

// cpuGroupIn finds a process's group in the lines of its /proc/PID/cgroup. A quota lies within it, and so lifts no limit.
func cpuGroupIn(lines string) string {
	for line := range strings.Lines(lines) {
		if parts := strings.SplitN(strings.TrimSpace(line), ":", 3); len(parts) == 3 && slices.Contains(strings.Split(parts[1], ","), "cpu") {
			return parts[2]
		}
	}
	return "/"
}

// Wrap returns a command line that runs another within the quota from its start.
func (q Quota) Wrap(argv []string) []string {
	return append([]string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(string(q), "cgroup.procs")}, argv...)
}

// Throttled returns the periods so far in which the kernel has stopped the group.
func (q Quota) Throttled() (periods int64, err error) {
	stat, err := os.ReadFile(filepath.Join(string(q), "cpu.stat"))
	if err == nil {
		_, err = fmt.Sscanf(string(stat), "nr_periods %d\nnr_throttled %d", new(int64), &periods)
	}
	return periods, err
}

// Remove follows the end of its programs.
func (q Quota) Remove() error { return os.Remove(string(q)) }
