package counters

import (
	"testing"
	"time"
)

// AllowAtLeast replaces leastAllowed, so that small files are spread too.
func (s *Store) AllowAtLeast(bytesPerSecond float64) { s.merger.allowance.least = bytesPerSecond }

func TestSpreadWorkWritesAsFastAsTheStream(t *testing.T) {
	const streamed, slice, seconds = 40 << 20, 100 << 20, 600 // the first in each second
	a, written := allowance{least: leastAllowed}, 0
	for range 1000 { // work that couldn't wait
		a.noteStep(8*streamed, 8*time.Second)
		a.spend(slice, time.Second)
	}
	for now := time.Second; now < seconds*time.Second; now += restStep {
		if !a.isSpent(now) {
			a.spend(slice, now)
			written += slice
		}
	}
	if share := float64(written) / streamed / seconds; share < 0.98 || share > 1.02 {
		t.Errorf("it wrote %.2f times as much as the stream", share)
	}
}
