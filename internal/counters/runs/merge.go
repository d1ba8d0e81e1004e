package runs

import (
	"math"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// Merge writes the runs as one. None may be the base. It reads each once, in sequence, and blocks.
// It leaves out only what had expired for the last, so that the runs after them can be made again just as they were.
func (s Set) Merge(scan Scan) (*Run, error) {
	last := s[len(s)-1]
	info := Info{After: s[0].After, Through: last.Through, Exact: last.Exact, Made: s[0].Made, Horizon: last.Horizon}
	scan.Horizon = info.Horizon
	for _, r := range s {
		info.Displaced = append(info.Displaced, r.Displaced...)
	}
	w := s[0].folder.NewWriter(scan.Priority, info, s.Sizes().Disk)
	w.Pace = scan.Pace
	if info.Exact {
		w.grain = max(scan.Grain, 1)
	}
	var err error
	for t := Table(0); t < tableCount && err == nil; t++ {
		w.Begin(t, s.count(t, scan.Horizon))
		err = s.eachSum(math.MaxUint64, &scan, t, w.addSum)
	}
	return w.Finish(err)
}

// AddRecord is Add as a Visitor.
func (w *Writer) AddRecord(key event.Hash, shape *record.Shape, sum []byte) error {
	w.Add(key, sum, shape.Until(record.Newest(sum)))
	return w.err
}
