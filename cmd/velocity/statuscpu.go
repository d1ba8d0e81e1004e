package main

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/ops/admin"
)

// noticeableSteal is the steal, in cores, from which the benchmark's slowest answers grow slower.
const noticeableSteal = 0.1

// cpuShortages says what has lately kept a node from its cores.
func cpuShortages(n admin.NodeStatus) (lines []string) {
	if n.CPU.Throttles > 0 {
		lines = append(lines, fmt.Sprintf("%s: its CPU quota of %.3g cores stopped it %s in the last minute. Raise the quota, or remove it.",
			n.Name, n.CPU.Quota, english.Plural(int(n.CPU.Throttles), "time", "")))
	}
	if n.CPU.StolenCores >= noticeableSteal {
		lines = append(lines, fmt.Sprintf("%s: the host withheld %.1f cores from its virtual machine in the last minute (steal), which delays answers.",
			n.Name, n.CPU.StolenCores))
	}
	return lines
}
