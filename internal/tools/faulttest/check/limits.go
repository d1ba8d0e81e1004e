package check

import (
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

func ordinaryLimits(e *evidence, r *Result) {
	seats := int64(e.Header.Seats)
	e.checkBursts(r, false, func(limit int64) int64 { return limit * seats / (seats/2 + 1) })
}

func strictLimits(e *evidence, r *Result) {
	e.checkBursts(r, true, func(limit int64) int64 { return limit })
}

// checkBursts tries every limit on every count that a burst's attempts were given.
func (e *evidence) checkBursts(r *Result, strict bool, allowed func(limit int64) int64) {
	bursts := map[int][]*record.Op{}
	for _, op := range e.Ops {
		if op.Burst != 0 && op.Strict == strict {
			bursts[op.Burst] = append(bursts[op.Burst], op)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(bursts)) {
		for _, f := range e.rules.Features {
			counts := countsSeen(f, bursts[number])
			for i, limit := range counts {
				r.require(int64(i+1) <= allowed(limit), func() string {
					return fmt.Sprintf("burst %d at %.3fs: %d attempts saw %s at %d or less: %v",
						number, bursts[number][0].Start.Seconds(), i+1, f.Name, limit, counts)
				})
			}
		}
	}
}

// countsSeen returns, in ascending order, the ok counts of the attempts whose window held the whole burst.
// A burst's events differ only in their ids.
func countsSeen(f *rules.Feature, burst []*record.Op) []int64 {
	if f.Sum != "" || f.Distinct != "" || f.Picks() || !f.Counts(burst[0].Type, burst[0].Fields) {
		return nil
	}
	var counts []int64
	for _, op := range burst {
		if v := op.Features[f.Name]; v.Status == record.OK && v.Value != nil && op.Time >= f.WindowStart(op.AsOf) {
			counts = append(counts, *v.Value)
		}
	}
	slices.Sort(counts)
	return counts
}
