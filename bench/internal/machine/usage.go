package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of CPU time in /proc, on every Linux.
const clockTick = 10 * time.Millisecond

// Usage is what some processes have used so far. It leaves out the work of kernel threads.
type Usage struct {
	CPU        time.Duration // user and system
	Memory     int64         // resident bytes, now
	PeakMemory int64         // resident bytes, at their most
	Written    int64         // bytes sent to storage
}

// Measure adds up the usage of running processes.
func Measure(pids ...int) (total Usage, err error) {
	for _, pid := range pids {
		var files [3]string
		for i, name := range []string{"stat", "status", "io"} {
			text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
			if err != nil {
				return Usage{}, err
			}
			files[i] = string(text)
		}
		stat := strings.Fields(files[0][strings.LastIndexByte(files[0], ')')+1:])
		total.CPU += time.Duration(number(stat[11])+number(stat[12])) * clockTick
		total.Memory += number(field(files[1], "VmRSS")) << 10
		total.PeakMemory += number(field(files[1], "VmHWM")) << 10
		total.Written += number(field(files[2], "write_bytes"))
	}
	return total, nil
}

// Stolen returns how long this virtual machine's cores have waited for the host's, all together.
func Stolen() time.Duration {
	const stealColumn = 8
	stat, _ := os.ReadFile("/proc/stat") // without it, nothing is known to be stolen
	if columns := strings.Fields(string(stat)); len(columns) > stealColumn {
		return time.Duration(number(columns[stealColumn])) * clockTick
	}
	return 0
}

// WrittenToDisk returns the bytes that all processes have ever written to a folder's disk, by the device's own count.
// It is zero for a folder that is on no device.
func WrittenToDisk(dir string) int64 {
	const sectorsColumn, sectorSize = 6, 512
	var folder unix.Stat_t
	if unix.Stat(dir, &folder) != nil {
		return 0
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(folder.Dev), unix.Minor(folder.Dev)))
	if columns := strings.Fields(string(stat)); len(columns) > sectorsColumn {
		return number(columns[sectorsColumn]) * sectorSize
	}
	return 0
}

// field returns the value on the first "name: value" line of a file in /proc.
func field(text, name string) string {
	for line := range strings.Lines(text) {
		if key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) == name {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(strings.TrimSuffix(text, " kB"), 10, 64) // a figure that the kernel doesn't keep is 0
	return n
}

// FreeDisk returns the bytes that can still be written in a folder.
func FreeDisk(dir string) (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return int64(stat.Bavail) * stat.Bsize, err
}

// Remove deletes a folder, and waits until the disk has freed its space. That would stall the next run's syncs.
func Remove(dir string) error {
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), unix.Syncfs(int(parent.Fd())), parent.Close())
}

// WatchDisk returns when ctx ends, or with an error as soon as a folder's disk has less than reserve bytes free.
func WatchDisk(ctx context.Context, dir string, reserve int64) error {
	for {
		free, err := FreeDisk(dir)
		if err != nil {
			return err
		}
		if free < reserve {
			return fmt.Errorf("the disk of %s has only %.1f GB free", dir, float64(free)/1e9)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(500 * time.Millisecond):
		}
	}
}
