package admission

import (
	"math/bits"
	"time"
)

// slots tell something that goes on all through a period from a burst of it. Each bit is an eighth of the period.
type slots uint8

func (s *slots) mark(at, period time.Duration) { *s |= 1 << min(max(8*at/period, 0), 7) }

// lasted reports that nearly all of the period is marked, which no stall or burst explains.
func (s slots) lasted() bool { return s.share() > 0.75 }

// share returns how much of the period is marked.
func (s slots) share() float64 { return float64(bits.OnesCount8(uint8(s))) / 8 }
