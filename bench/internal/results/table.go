package results

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A column is one figure in a run's row.
type column struct {
	name            string
	width, decimals int
	of              func(*Run) *float64
}

var columns = []column{
	{"offered", 7, 0, func(r *Run) *float64 { return &r.Offered }},
	{"stored", 7, 0, func(r *Run) *float64 { return &r.EventsPerSecond }},
	{"p50", 5, 2, func(r *Run) *float64 { return &r.P50 }},
	{"p99", 6, 2, func(r *Run) *float64 { return &r.P99 }},
	{"p99.9", 6, 2, func(r *Run) *float64 { return &r.P999 }},
	{"worst", 6, 2, func(r *Run) *float64 { return &r.WorstSecond }},
	{"gap", 5, 1, func(r *Run) *float64 { return &r.LongestGap }},
	{"late", 5, 2, func(r *Run) *float64 { return &r.Lateness.P99 }},
	{"ok", 8, 6, func(r *Run) *float64 { return &r.OKShare }},
	{"µs", 5, 1, func(r *Run) *float64 { return &r.Cost.CPUPerEvent }},
	{"bytes", 5, 0, func(r *Run) *float64 { return &r.Cost.WrittenPerEvent }},
}

// curves are the parts of a series that a timeline draws.
var curves = map[string]func(*Second) *float64{
	"p50s": func(s *Second) *float64 { return &s.P50 },
	"p99s": func(s *Second) *float64 { return &s.P99 },
	"maxs": func(s *Second) *float64 { return &s.Max },
}

const (
	indent     = "  "
	hostFormat = "floor %.2f, steal %.2f"
)

// Heading goes above what Run.String returns.
func Heading() string {
	text := fmt.Appendf(nil, "%-8s %-13s", "system", "case")
	for _, c := range columns {
		text = fmt.Appendf(text, " %*s", c.width, c.name)
	}
	return string(text) + "    MB wrong"
}

func (r *Run) row() string {
	if r.Offered == 0 { // not a timed load
		return fmt.Sprintf("%-8s %s", r.System, r.Case)
	}
	text := fmt.Appendf(nil, "%-8s %-13s", r.System, r.Case)
	for _, c := range columns {
		text = fmt.Appendf(text, " %*.*f", c.width, c.decimals, *c.of(r))
	}
	return fmt.Sprintf("%s %5d %5d", text, r.Cost.Memory/1e6, r.Wrong)
}

// String is a row of the table, and indented lines of detail. They hold all that the plots need.
func (r *Run) String() string {
	lines := []string{r.row()}
	if r.Floor > 0 {
		lines = append(lines, fmt.Sprintf(hostFormat, r.Floor, r.Steal))
	}
	if len(r.Classes) > 1 {
		for _, name := range slices.Sorted(maps.Keys(r.Classes)) {
			lines = append(lines, name+": "+r.Classes[name].String())
		}
	}
	if r.Flagged != (Latency{}) {
		lines = append(lines, "not ok: "+r.Flagged.String(), fmt.Sprint("why: ", r.Reasons))
	}
	if r.State != nil {
		lines = append(lines, r.State.String())
	}
	if r.Threads != nil {
		lines = append(lines, r.Threads.String())
	}
	for i, minute := range r.Minutes {
		lines = append(lines, fmt.Sprintf("minute %d: %v", i+1, minute))
	}
	for _, phase := range r.Phases() {
		lines = append(lines, phase.String())
	}
	if series, err := r.Series(); err == nil && len(series) > 0 && (r.HasTimeline() || len(r.Marks) > 0) {
		for _, name := range slices.Sorted(maps.Keys(curves)) {
			words := []string{name}
			for i := range series {
				words = append(words, twoDigits(*curves[name](&series[i])))
			}
			lines = append(lines, strings.Join(words, " "))
		}
		thousands := []byte("oks")
		for _, second := range series {
			thousands = fmt.Appendf(thousands, " %d", second.OK/1000)
		}
		if r.OKShare < 1 {
			lines = append(lines, string(thousands))
		}
	}
	return strings.Join(lines, "\n"+indent)
}

func twoDigits(ms float64) string {
	if ms >= 10 {
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2g", ms)
}

// parseTable reads back what Run.String wrote, as far as the plots need it. It passes over any other text.
func parseTable(text string) (runs []*Run) {
	var last *Run
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, indent) {
			if last = parseRow(strings.Fields(line)); last != nil {
				runs = append(runs, last)
			}
		} else if last != nil {
			last.parseDetail(strings.TrimSpace(line))
		}
	}
	return runs
}

func parseRow(words []string) *Run {
	if len(words) != len(columns)+4 {
		return nil
	}
	figures, ok := parseFigures(words[2:])
	if !ok {
		return nil
	}
	r := &Run{System: words[0], Case: words[1]}
	for i, c := range columns {
		*c.of(r) = figures[i]
	}
	r.Cost.Memory, r.Wrong = int64(figures[len(columns)])*1e6, int64(figures[len(columns)+1])
	return r
}

func (r *Run) parseDetail(line string) {
	first, rest, _ := strings.Cut(line, " ")
	if first == "floor" {
		_, _ = fmt.Sscanf(line, strings.ReplaceAll(hostFormat, ".2", ""), &r.Floor, &r.Steal) // without them, the run just isn't drawn
	} else if mark, ok := parsePhaseMark(line); ok {
		r.Marks = append(r.Marks, mark)
	} else if figures, ok := parseFigures(strings.Fields(rest)); ok && curves[first] != nil {
		series, _ := r.Series() // the first curve finds none
		series = append(series, make([]Second, max(len(figures)-len(series), 0))...)
		for i, figure := range figures {
			series[i].Second, *curves[first](&series[i]) = i+1, figure
		}
		r.Report, _ = json.Marshal(map[string]any{"series": series}) // without it, the run just isn't drawn
	}
}

func parseFigures(words []string) (figures []float64, ok bool) {
	for _, word := range words {
		figure, err := strconv.ParseFloat(word, 64)
		if err != nil {
			return nil, false
		}
		figures = append(figures, figure)
	}
	return figures, true
}
