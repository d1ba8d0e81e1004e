package machine

import (
	"testing"
	"testing/fstest"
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
