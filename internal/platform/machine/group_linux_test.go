package machine

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestEveryLimitOfTheControlGroupCounts(t *testing.T) {
	const first, second = "5:cpu,cpuacct:/other\n4:memory:/a/b\n0::/\n", "0::/a/b\n"
	for file, membership := range map[string]string{
		"a/b/memory.max": second, "a/b/memory.high": second, "a/memory.high": second, "memory.max": second,
		"memory/a/b/memory.limit_in_bytes": first, "memory/a/memory.limit_in_bytes": first, "memory/memory.limit_in_bytes": first,
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":                                 {Data: []byte(membership)},
			"sys/fs/cgroup/memory.high":                        {Data: []byte("max\n")},
			"sys/fs/cgroup/a/memory.max":                       {Data: []byte("9000\n")},
			"sys/fs/cgroup/memory/other/memory.limit_in_bytes": {Data: []byte("1\n")},
		}
		root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte("4096\n")}
		if got := groupLimit(root); got != 4096 {
			t.Errorf("with a limit of 4096 in %s, the process may use %d", file, got)
		}
	}
}

func TestTheLeastCPUQuotaCountsInEitherVersion(t *testing.T) {
	const first, second = "5:cpu,cpuacct:/a/b\n4:cpuset:/other\n0::/\n", "0::/a/b\n"
	for name, c := range map[string]struct {
		membership string
		files      map[string]string
		cores      float64
		folder     string
	}{
		"no groups":       {},
		"version 1, none": {first, map[string]string{"cpu/a/b/cpu.cfs_quota_us": "-1", "cpu/a/b/cpu.cfs_period_us": "100000"}, 0, ""},
		"version 2, none": {second, map[string]string{"a/b/cpu.max": "max 100000"}, 0, ""},
		"version 1": {first, map[string]string{
			"cpu/a/b/cpu.cfs_quota_us": "125000", "cpu/a/b/cpu.cfs_period_us": "50000",
			"cpu/other/cpu.cfs_quota_us": "1000", "cpu/other/cpu.cfs_period_us": "50000",
		}, 2.5, "sys/fs/cgroup/cpu/a/b"},
		"a parent's":    {second, map[string]string{"a/b/cpu.max": "800000 100000", "a/cpu.max": "400000 100000"}, 4, "sys/fs/cgroup/a"},
		"a container's": {second, map[string]string{"cpu.max": "50000 100000"}, 0.5, "sys/fs/cgroup"},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.membership)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if cores, folder := groupQuota(root); cores != c.cores || folder != c.folder {
			t.Errorf("%s: found %v cores in %q", name, cores, folder)
		}
	}
}

func TestThrottlingIsThatOfTheGroupWithTheQuota(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":           {Data: []byte("0::/a/b\n")},
		"proc/stat":                  {Data: []byte("cpu  1 2 3 4 5 6 7 250 9 10\ncpu0 1 2 3 4 5 6 7 100 9 10\n")},
		"sys/fs/cgroup/a/b/cpu.stat": {Data: []byte("usage_usec 5\nnr_periods 0\nnr_throttled 0\n")},
		"sys/fs/cgroup/a/cpu.stat":   {Data: []byte("usage_usec 5\nnr_periods 90\nnr_throttled 17\nthrottled_usec 8\n")},
		"sys/fs/cgroup/a/cpu.max":    {Data: []byte("400000 100000\n")},
	}
	if got, want := readCPU(root), (CPUTotals{4, 17, 2500 * time.Millisecond}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
