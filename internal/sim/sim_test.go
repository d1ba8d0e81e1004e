package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds = flag.Uint64("seeds", 150, "how many seeds to run for each number of seats")
	first = flag.Uint64("first", 1, "the first seed")
	story = flag.Bool("story", false, "print each step; use with -seeds 1")
)

func TestSeeds(t *testing.T) {
	for _, seats := range []int{3, 5} {
		t.Run(fmt.Sprint(seats, "seats"), func(t *testing.T) {
			var next, failures atomic.Uint64
			var total Report
			var mu sync.Mutex
			var workers sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				workers.Go(func() {
					for n := next.Add(1) - 1; n < *seeds && failures.Load() < 10; n = next.Add(1) - 1 {
						report := runSeed(t, *first+n, seats)
						failures.Add(uint64(min(len(report.Broken), 1)))
						mu.Lock()
						total.add(report)
						mu.Unlock()
					}
				})
			}
			workers.Wait()
			t.Logf("%+v", total)
			if *seeds >= 100 && min(total.OK, total.Stale, total.Flagged, total.Stored, total.Refused, total.Lost) == 0 {
				t.Error("some kind of answer never came up, so the faults are too mild")
			}
		})
	}
}

func (r *Report) add(other Report) {
	r.OK, r.Stale, r.Flagged = r.OK+other.OK, r.Stale+other.Stale, r.Flagged+other.Flagged
	r.Stored, r.Refused, r.Lost = r.Stored+other.Stored, r.Refused+other.Refused, r.Lost+other.Lost
	r.Faults += other.Faults
}

func runSeed(t *testing.T, seed uint64, seats int) Report {
	t.Helper()
	options := Options{Seed: seed, Seats: seats}
	if *story {
		options.Story = os.Stdout
	}
	report := Run(options)
	if len(report.Broken) > 0 {
		t.Errorf("replay with: go test ./internal/sim -run Seeds/%dseats -first %d -seeds 1 -story\n%s", seats, seed, strings.Join(report.Broken, "\n"))
	}
	return report
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(8) {
		if a, b := Run(Options{Seed: seed, Seats: 3}), Run(Options{Seed: seed, Seats: 3}); a.Trace != b.Trace || a.Trace == 0 {
			t.Errorf("seed %d gave traces %x and %x", seed, a.Trace, b.Trace)
		}
	}
}
