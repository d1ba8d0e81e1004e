package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Report says what a run exercised, and which promises held.
type Report struct {
	Seed     uint64         `json:"seed"`
	Reads    int            `json:"reads"`
	Outcomes map[string]int `json:"outcomes"`
	Statuses map[string]int `json:"statuses"`
	Faults   map[string]int `json:"faults"`
	// The latency of the requests that had no excuse to fail. It is shown, not judged.
	P99MS     float64  `json:"p99_ms"`
	SlowestMS float64  `json:"slowest_ms"`
	Results   []Result `json:"results"`
}

func summarize(e *evidence) *Report {
	r := &Report{Seed: e.Header.Seed, Outcomes: map[string]int{}, Statuses: map[string]int{}, Faults: map[string]int{}}
	var latencies []time.Duration
	for _, op := range e.Ops {
		if op.IsWrite() {
			r.Outcomes[cmp.Or(op.Outcome, "lost")]++
		} else {
			r.Reads++
		}
		for _, v := range op.Features {
			r.Statuses[v.Status]++
		}
		if !e.excused(op) {
			latencies = append(latencies, op.End-op.Start)
		}
	}
	for _, f := range e.Faults {
		r.Faults[f.Kind]++
	}
	if n := len(latencies); n > 0 {
		slices.Sort(latencies)
		r.P99MS, r.SlowestMS = latencies[n*99/100].Seconds()*1000, latencies[n-1].Seconds()*1000
	}
	return r
}

// Broken returns the names of the promises that were broken.
func (r *Report) Broken() []string {
	var names []string
	for _, result := range r.Results {
		if result.Violations > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

// String shows a summary, then a line for each promise with examples of its violations.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed     %d\nfaults   %s\nwrites   %s\nreads    %d\nvalues   %s\n",
		r.Seed, listCounts(r.Faults), listCounts(r.Outcomes), r.Reads, listCounts(r.Statuses))
	if r.SlowestMS > 0 {
		fmt.Fprintf(&b, "latency  p99 %.1f ms, slowest %.1f ms, for callers of healthy nodes\n", r.P99MS, r.SlowestMS)
	}
	for _, result := range r.Results {
		verdict, figure := "PASS", fmt.Sprint(result.Checked, " checked")
		switch {
		case result.Violations > 0:
			verdict, figure = "FAIL", fmt.Sprintf("%d of %d wrong", result.Violations, result.Checked)
		case result.Checked == 0:
			verdict, figure = "----", "not exercised"
		}
		fmt.Fprintf(&b, "\n%s  %-9s  %s (%s)", verdict, result.Name, result.Promise, figure)
		for _, example := range result.Examples {
			fmt.Fprintf(&b, "\n        %s", example)
		}
	}
	return b.String()
}

func listCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[name], " ", name))
	}
	return cmp.Or(strings.Join(parts, ", "), "none recorded")
}
