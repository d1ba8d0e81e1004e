package results

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A Phase is the whole seconds of a run from one mark to the next.
type Phase struct {
	Mark
	WorstP99, Max float64
	Lag           *Lag // the worst of each, if the run has lags
}

func (p Phase) String() string {
	text := fmt.Sprintf("%.1f s %s: worst %.2f, max %.1f", p.Second, p.What, p.WorstP99, p.Max)
	if p.Lag != nil {
		text += fmt.Sprintf(", stream lag %.2f s, recompute lag %.1f s", p.Lag.Stream, p.Lag.Recompute)
	}
	return text
}

// parsePhaseMark reads the mark that a printed phase began with. The first phase has none.
func parsePhaseMark(line string) (mark Mark, ok bool) {
	before, _, _ := strings.Cut(line, ":")
	second, what, found := strings.Cut(before, " s ")
	at, err := strconv.ParseFloat(second, 64)
	return Mark{at, what}, found && err == nil && at > 0
}

// Phases divides a run at its marks. A second with a mark late in it belongs to the phases on both sides.
func (r *Run) Phases() (phases []Phase) {
	series, err := r.Series()
	if err != nil || len(r.Marks) == 0 {
		return nil
	}
	const slack = 0.2 // actions start just after a second has ended
	marks := append([]Mark{{What: "before"}}, r.Marks...)
	for i, mark := range marks {
		phase, end := Phase{Mark: mark}, math.Inf(1)
		if i+1 < len(marks) {
			end = marks[i+1].Second
		}
		for start, second := range series {
			if float64(start+1) > mark.Second+slack && float64(start) < end-slack {
				phase.WorstP99, phase.Max = max(phase.WorstP99, second.P99), max(phase.Max, second.Max)
			}
		}
		phase.Lag = r.worstLag(mark.Second, end)
		phases = append(phases, phase)
	}
	return phases
}

func (r *Run) worstLag(from, to float64) *Lag {
	if r.Lags == nil {
		return nil
	}
	worst := new(Lag)
	for _, lag := range r.Lags {
		if lag.Second >= from && lag.Second < to {
			worst.Stream, worst.Recompute = max(worst.Stream, lag.Stream), max(worst.Recompute, lag.Recompute)
		}
	}
	return worst
}
