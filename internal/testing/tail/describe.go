package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/platform/timeline"
)

var kindNames = []string{
	timeline.WALWrite: "journal", timeline.DiskStep: "step", timeline.Yield: "yield", timeline.Collection: "gc",
	timeline.LoopTurn: "loop", timeline.WorkerTurn: "worker", timeline.JudgeTurn: "judge",
	timeline.SenderTurn: "sender", timeline.CallerTurn: "caller",
}

func ms(d time.Duration) string {
	return fmt.Sprintf("%.3g", float64(d.Round(10*time.Microsecond))/1e6)
}

// A sample is sorted, and not empty.
type sample []time.Duration

func sampleOf[T any](all []T, of func(T) time.Duration) (s sample) {
	for _, each := range all {
		s = append(s, of(each))
	}
	slices.Sort(s)
	return s
}

func (s sample) at(share float64) time.Duration { return s[int(share*float64(len(s)-1))] }

// String gives the median, p99, p99.9 and the longest.
func (s sample) String() string {
	return ms(s.at(0.5)) + "/" + ms(s.at(0.99)) + "/" + ms(s.at(0.999)) + "/" + ms(s.at(1))
}

func times(trips []trip) sample { return sampleOf(trips, func(t trip) time.Duration { return t.took }) }

func (r *run) describe(stalls int) string {
	var text strings.Builder
	var usual [stages]time.Duration
	fmt.Fprintf(&text, "%.0f frames/s %v:", float64(len(r.trips))/(r.to-r.from).Seconds(), times(r.trips))
	for stage, name := range stageNames {
		s := sampleOf(r.trips, func(t trip) time.Duration { return t.stages[stage] })
		usual[stage] = s.at(0.5)
		fmt.Fprintf(&text, " %s %v", name, s)
	}
	fmt.Fprintf(&text, "\nslow rows:%s\n", r.blame(r.trips, usual))
	text.WriteString(describeWaits(r.trips))
	for kind := timeline.WALWrite; kind <= timeline.CallerTurn; kind++ {
		text.WriteString(r.describeKind(kind))
	}
	text.WriteString(r.describeDisk() + r.describeCollections())
	text.WriteString("cores:" + r.busiest() + "\nseconds' p99s:")
	fmt.Fprintf(&text, " %v", sampleOf(r.cut(time.Second), func(second []trip) time.Duration { return times(second).at(0.99) }))
	tenths := r.cut(time.Second / 10)
	slices.SortFunc(tenths, func(a, b []trip) int { return cmp.Compare(r.excess(b), r.excess(a)) })
	for _, trips := range tenths[:min(stalls, len(tenths))] {
		worst := slices.MaxFunc(trips, func(a, b trip) int { return cmp.Compare(a.took, b.took) })
		fmt.Fprintf(&text, "\n%.1fs %s:%s;%s", (worst.sent - r.from).Seconds(), ms(worst.took), r.blame(trips, usual), r.beside(worst))
	}
	return text.String() + "\n"
}

func (r *run) cut(span time.Duration) (parts [][]trip) {
	for rest := r.trips; len(rest) > 0; {
		count := slices.IndexFunc(rest, func(t trip) bool { return t.sent >= rest[0].sent+span })
		if count < 0 {
			count = len(rest)
		}
		parts, rest = append(parts, rest[:count]), rest[count:]
	}
	return parts
}

func (r *run) excess(trips []trip) (sum time.Duration) {
	for _, t := range trips {
		sum += max(t.took-r.slow, 0) * time.Duration(t.rows)
	}
	return sum
}

// blame gives the share of rows that were slow, by the stage that was furthest over its usual time.
func (r *run) blame(trips []trip, usual [stages]time.Duration) (text string) {
	var rows, blamed = 0, [stages]int{}
	for _, t := range trips {
		rows += t.rows
		for stage := range t.stages {
			t.stages[stage] -= usual[stage]
		}
		if t.took >= r.slow {
			blamed[slices.Index(t.stages[:], slices.Max(t.stages[:]))] += t.rows
		}
	}
	for stage, count := range blamed {
		if 20*count > slices.Max(blamed[:]) {
			text += fmt.Sprintf(" %s %.3g%%", stageNames[stage], 100*float64(count)/float64(rows))
		}
	}
	return text
}

func (r *run) processes() []*process {
	if slices.Contains(r.nodes, r.caller) {
		return r.nodes
	}
	return append(slices.Clone(r.nodes), r.caller)
}

// describeKind also divides the time of long turns by its cause, in ms a second.
func (r *run) describeKind(kind timeline.Kind) string {
	var marks []timeline.Mark
	for _, p := range r.processes() {
		marks = append(marks, p.during(kind, r.from, r.to)...)
	}
	if len(marks) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s x%d %v", kindNames[kind], len(marks), sampleOf(marks, func(m timeline.Mark) time.Duration { return m.Took }))
	if kind <= timeline.DiskStep {
		sizes := sampleOf(marks, func(m timeline.Mark) time.Duration { return time.Duration(m.Size) })
		fmt.Fprintf(&text, " size %d/%d/%d", sizes.at(0.5), sizes.at(0.9), sizes.at(0.99))
	}
	spent := map[string]time.Duration{}
	for _, m := range marks {
		spent[cause(m)] += m.Took
	}
	for _, name := range []string{"work", "faults", "slept", "displaced", "stolen"} {
		if spent[name] > 0 {
			fmt.Fprintf(&text, " %s %.3g", name, 1000*float64(spent[name])/float64(r.to-r.from))
		}
	}
	return text.String() + "\n"
}

// busiest gives the most time that any process spent in each kind of turn, in cores.
func (r *run) busiest() (text string) {
	var most [timeline.Worked]time.Duration
	for _, p := range r.processes() {
		var sums [timeline.Worked]time.Duration
		for _, m := range p.during(timeline.Worked, r.from, r.to) {
			sums[m.Subject] += m.Took
			most[m.Subject] = max(most[m.Subject], sums[m.Subject])
		}
	}
	for kind, sum := range most {
		if sum > 0 {
			text += fmt.Sprintf(" %s %.2f", kindNames[kind], float64(sum)/float64(r.to-r.from))
		}
	}
	return text
}

// ownFaults may be those of the timeline itself.
const ownFaults = 4

// cause says why a turn was long.
func cause(m timeline.Mark) string {
	switch ran := 3*time.Duration(m.Subject) > 2*m.Took; {
	case m.Kind < timeline.LoopTurn:
		return ""
	case !ran && m.Slept > 0:
		return "slept"
	case !ran && m.Displaced > 0:
		return "displaced"
	case m.Size > ownFaults:
		return "faults"
	case !ran:
		return "stolen"
	}
	return "work"
}

// beside names the longest thing of each kind that each process did during a trip. The caller has the last number.
func (r *run) beside(t trip) (text string) {
	from := t.sent - t.stages[queueing]
	for number, p := range r.processes() {
		for kind := timeline.WALWrite; kind <= timeline.CallerTurn; kind++ {
			marks := p.during(kind, from, from+t.took)
			if kind == timeline.Collection {
				marks = p.during(kind, from, from+t.took+time.Second/20)
			}
			if len(marks) == 0 {
				continue
			}
			if m := slices.MaxFunc(marks, func(a, b timeline.Mark) int { return cmp.Compare(a.Took, b.Took) }); m.Took > t.took/4 || kind == timeline.Collection {
				text += fmt.Sprintf(" %s%d=%s%s", kindNames[kind], number, ms(m.Took), cause(m))
			}
		}
	}
	return text
}
