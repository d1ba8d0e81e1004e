package results

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// A host is starved if the floor's p99 in ms, or the stolen cores, are above these.
const (
	starvedFloor = 1.5
	starvedSteal = 0.1
)

// summaryColumns are described in README.md.
var summaryColumns = []struct {
	name     string
	decimals int
	of       func(*Run) float64
}{
	{"k/s", 0, func(r *Run) float64 { return r.EventsPerSecond / 1000 }},
	{"p50", 2, func(r *Run) float64 { return r.Classes["writes"].P50 }},
	{"p99", 2, func(r *Run) float64 { return r.Classes["writes"].P99 }},
	{"p99.9", 1, func(r *Run) float64 { return r.Classes["writes"].P999 }},
	{"reads", 2, func(r *Run) float64 { return r.Classes["reads"].P99 }},
	{"worst", 1, func(r *Run) float64 { return r.WorstSecond }},
	{"call", 1, func(r *Run) float64 { return r.LongestCall }},
	{"gap", 1, func(r *Run) float64 { return r.LongestGap }},
	{"late", 2, func(r *Run) float64 { return r.Lateness.P99 }},
	{"ok%", 4, func(r *Run) float64 { return 100 * r.OKShare }},
	{"wrong", 0, func(r *Run) float64 { return float64(r.Wrong) }},
	{"work", 1, func(r *Run) float64 { return r.Cost.Work / float64(r.Nodes) }},
	{"paid", 1, func(r *Run) float64 { return r.Cost.SettledCPU / float64(r.Nodes) }},
	{"caller", 1, func(r *Run) float64 { return r.CallerCPU }},
	{"loads%", 1, func(r *Run) float64 { return 100 * r.Cost.KeyLoads }},
	{"runs", 0, func(r *Run) float64 { return r.Cost.Runs }},
	{"disk", 0, func(r *Run) float64 { return r.DiskRate / max(r.EventsPerSecond, 1) / float64(r.Nodes) }},
	{"floor", 2, func(r *Run) float64 { return r.Floor }},
	{"steal", 2, func(r *Run) float64 { return r.Steal }},
}

// Summary is a narrow table of runs, with a star on those that had a starved host. Without runs it is empty.
func Summary(runs []*Run) string {
	if len(runs) == 0 {
		return ""
	}
	text := []byte("\ncase")
	for _, c := range summaryColumns {
		text = fmt.Appendf(text, "\t%s", c.name)
	}
	for _, r := range runs {
		text = fmt.Appendf(text, "\n%s", r.Case)
		if r.Floor > starvedFloor || r.Steal > starvedSteal {
			text = append(text, '*')
		}
		for _, c := range summaryColumns {
			text = fmt.Appendf(text, "\t%.*f", c.decimals, c.of(r))
		}
		if r.Throttled > 0 {
			text = fmt.Appendf(text, " throttled %d times", r.Throttled)
		}
	}
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, 1, ' ', 0)
	_, _ = table.Write(append(text, '\n')) // writes to memory
	_ = table.Flush()
	return aligned.String()
}
