// Package machine finds how much memory and which cores a process has, and holds the process to a share of them.
package machine

import (
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
)

const (
	maxCPU = 1023
	// gcPercent lets the heap triple between collections while memory allows.
	gcPercent = 200
	// The ballast is a share of the bound, up to maxBallast.
	ballastShare = 32
	maxBallast   = 128 << 20
)

// LeastMemory is the smallest bound that a node can keep to.
const LeastMemory = 64 << 20

// ballast is never touched, so it takes no memory. It keeps a small heap from being collected many times a second.
var ballast []byte

// LimitMemory has the garbage collector keep the process under a bound. GOMEMLIMIT and GOGC take precedence.
func LimitMemory(bytes int64) {
	ballast = make([]byte, min(bytes/ballastShare, maxBallast))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(bytes/10*9 + int64(len(ballast))) // the rest is for the program's code, and for bursts
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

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
