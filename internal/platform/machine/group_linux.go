package machine

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

const groupsMount = "sys/fs/cgroup"

// groupFolders returns the folders of the process's control group for a controller, and of all those above it, in either version.
// A container may see its own group as the top one, so some may not exist.
func groupFolders(root fs.FS, controller string) (folders []string) {
	for line := range strings.Lines(readText(root, "proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		mount := groupsMount // version 2 names no controllers
		if slices.Contains(strings.Split(controllers, ","), controller) {
			mount = path.Join(groupsMount, controller)
		} else if controllers != "" {
			continue
		}
		for group = path.Clean("/" + group); group != "/"; group = path.Dir(group) {
			folders = append(folders, path.Join(mount, group))
		}
		folders = append(folders, mount)
	}
	return folders
}

// readText returns nothing for a file that is missing.
func readText(root fs.FS, names ...string) string {
	text, _ := fs.ReadFile(root, path.Join(names...))
	return strings.TrimSpace(string(text))
}

// groupLimit returns the least memory limit of the process's control groups.
func groupLimit(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	for _, folder := range groupFolders(root, "memory") {
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			if limit, err := strconv.ParseInt(readText(root, folder, file), 10, 64); err == nil { // "max" is no limit
				least = min(least, limit)
			}
		}
	}
	return least
}

// groupQuota returns the least CPU quota of the process's control groups, in cores, and the folder of the one that has it.
// It returns zero if none has any.
func groupQuota(root fs.FS) (cores float64, of string) {
	for _, folder := range groupFolders(root, "cpu") {
		second := readText(root, folder, "cpu.max")
		first := readText(root, folder, "cpu.cfs_quota_us") + " " + readText(root, folder, "cpu.cfs_period_us")
		for _, text := range []string{first, second} {
			var quota, period float64
			_, err := fmt.Sscan(text, &quota, &period) // "max" and -1 are no limit
			if err == nil && quota > 0 && period > 0 && (cores == 0 || quota/period < cores) {
				cores, of = quota/period, folder
			}
		}
	}
	return cores, of
}

// groupThrottles returns in how many periods the kernel has stopped the group with a folder.
func groupThrottles(root fs.FS, folder string) (periods int64) {
	for line := range strings.Lines(readText(root, folder, "cpu.stat")) {
		if _, err := fmt.Sscanf(line, "nr_throttled %d", &periods); err == nil {
			break
		}
	}
	return periods
}
