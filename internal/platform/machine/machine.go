// Package machine finds how much memory and which cores a process has, and holds the process to a share of them.
package machine

import (
	"fmt"
	"strconv"
	"strings"
)

const maxCPU = 1023

// ParseCPUs expands a list such as "0-5,8".
func ParseCPUs(list string) ([]int, error) {
	var cpus []int
	for span := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPU {
			return nil, fmt.Errorf("%q isn't a list of CPUs such as 0-5,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
