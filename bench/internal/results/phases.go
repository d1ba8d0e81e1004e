package results

import (
	"fmt"
	"math"
)

// A Phase is the whole seconds of a run from one mark to the next.
type Phase struct {
	Mark
	WorstP99, Max float64
}

func (p Phase) String() string {
	return fmt.Sprintf("from %5.1f s, %-16s worst one-second p99 %7.2f ms, slowest %7.2f ms", p.Second, p.What+":", p.WorstP99, p.Max)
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
		phases = append(phases, phase)
	}
	return phases
}
