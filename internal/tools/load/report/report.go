// Package report measures a load run and presents it, as text and as JSON.
package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Latency sums up waits, in milliseconds.
type Latency struct {
	Count int64   `json:"requests"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// A Second sums up the requests that finished in one second of a run.
type Second struct {
	Second int `json:"second"` // from 1
	Latency
	OK           int64   `json:"ok"`
	NotSent      int64   `json:"not_sent,omitempty"`
	Wrong        int64   `json:"wrong"`
	HotKeyP99    float64 `json:"hot_key_p99_ms,omitempty"`
	OtherKeysP99 float64 `json:"other_keys_p99_ms,omitempty"`
}

// Run says what was asked for.
type Run struct {
	Seed            uint64    `json:"seed"`
	Namespace       uint64    `json:"namespace"` // which is in its ids and its tracked keys
	Via             string    `json:"via"`
	Callers         int       `json:"callers,omitempty"`
	Strict          bool      `json:"strict"`
	Scenarios       []string  `json:"scenarios,omitempty"`
	Offered         float64   `json:"offered_per_s"`
	Started         time.Time `json:"started"`       // the end of the warm-up
	TrackedShare    float64   `json:"tracked_share"` // of the keys, besides the hottest
	SkippedFeatures []string  `json:"unchecked_features,omitempty"`
}

// A Report is the result of a run.
type Report struct {
	Run
	Seconds         float64 `json:"seconds"`
	EventsPerSecond float64 `json:"events_per_s"` // acknowledged
	OKPerSecond     float64 `json:"ok_per_s"`
	Latency                 // from when a request was due; one that isn't ok takes at least the timeout
	WorstSecondP99  float64 `json:"worst_second_p99_ms"`
	LongestGap      float64 `json:"longest_gap_ms"`           // without an ok answer
	LongestCall     float64 `json:"longest_call_ms"`          // from sending to the answer, ok or not
	CPUPerRequest   float64 `json:"caller_cpu_us"`            // all of the generator's, but for idle polling
	ClientsCPU      float64 `json:"clients_cpu_us,omitempty"` // the part of that in its child processes
	OKShare         float64 `json:"ok_share"`

	OKShareByType map[string]float64 `json:"ok_share_by_type"` // of events
	TurnedAway    int64              `json:"turned_away"`      // refused for overload within the timeout
	NotSent       int64              `json:"not_sent"`         // since the generator was too far behind; they aren't ok, and have no latency

	Checked       int64    `json:"checked"` // answers with a value that was held to both bounds
	CheckedValues int64    `json:"checked_values"`
	Wrong         int64    `json:"wrong"`
	WrongExamples []string `json:"wrong_examples,omitempty"`

	Retries       int64            `json:"retries"`
	Outcomes      map[string]int64 `json:"outcomes"`
	Flagged       map[string]int64 `json:"flagged"` // answers that weren't ok, by reason
	ErrorExamples []string         `json:"error_examples,omitempty"`

	Classes        map[string]Latency `json:"classes"`
	OKAnswers      Latency            `json:"ok_answers"`
	FlaggedAnswers Latency            `json:"flagged_answers"`
	Lateness       Latency            `json:"generator_lateness"`
	Series         []Second           `json:"series"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.1f ms", l.P50, l.P99, l.P999, l.Max)
}

// String is a line of live progress.
func (s Second) String() string {
	return fmt.Sprintf("%4ds %9d ok %7d flagged %3d wrong   %s", s.Second, s.OK, s.Count+s.NotSent-s.OK, s.Wrong, s.Latency)
}

// String is the summary for people.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(label, format string, args ...any) {
		_, _ = fmt.Fprintf(table, label+"\t"+format+"\n", args...) // writes to memory
	}
	row("Sent", "%d requests in %.1f s via %s, %d of them retries (seed %d)", r.Count, r.Seconds, r.Via, r.Retries, r.Seed)
	row("Stored", "%.0f events/s (%s)", r.EventsPerSecond, counts(r.Outcomes))
	row("Latency", "%s", r.Latency)
	if len(r.Classes) > 1 {
		for _, class := range slices.Sorted(maps.Keys(r.Classes)) {
			row("  "+class, "%s", r.Classes[class])
		}
	}
	row("Worst second", "p99 %.2f ms; longest gap between ok answers %.1f ms; longest call %.1f ms", r.WorstSecondP99, r.LongestGap, r.LongestCall)
	row("Generator late", "%s (part of the latency)", r.Lateness)
	if r.NotSent > 0 {
		row("  not sent", "%d requests, which aren't ok and have no latency. Give the generator more cores", r.NotSent)
	}
	row("Generator CPU", "%.1f µs a request, with its clients", r.CPUPerRequest)
	row("Ok", "%.4f%% of answers", 100*r.OKShare)
	if len(r.Flagged) > 0 {
		row("  ok answers", "%s", r.OKAnswers)
		for _, name := range slices.Sorted(maps.Keys(r.OKShareByType)) {
			row("  "+name, "%.4f%% ok", 100*r.OKShareByType[name])
		}
		row("  the others", "%s (%s)", r.FlaggedAnswers, counts(r.Flagged))
		row("  turned away", "%d of those were refused for overload within the timeout", r.TurnedAway)
	}
	for _, example := range r.ErrorExamples {
		row("  error", "%s", example)
	}
	row("Checked", "%d answers, %d values, on the hottest keys and %.3g%% of the others",
		r.Checked, r.CheckedValues, 100*r.TrackedShare)
	if len(r.SkippedFeatures) > 0 {
		row("  not checked", "%s", strings.Join(r.SkippedFeatures, ", "))
	}
	row("Wrong", "%d", r.Wrong)
	for _, example := range r.WrongExamples {
		row("  example", "%s", example)
	}
	_ = table.Flush() // writes to memory
	return text.String()
}

func counts(byName map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprintf("%d %s", byName[name], name))
	}
	return strings.Join(parts, ", ")
}
