package counters

import "example.com/velocity/internal/counters/fold"

// A budget divides a store's memory.
type budget struct {
	recent   int64 // the rows that the id index has in RAM, which include all that the stream has yet to do
	step     int64 // the rows that the stream or the recompute sorts at once
	resident int64
}

// mostStep is where sorting more at once stops paying.
const mostStep = 256 << 20

func (s *Store) budget() budget {
	total := s.Memory()
	b := budget{recent: total / 8, step: min(total/24, mostStep)}
	const sortingPerStep = 2*fold.MemoryPerByte + 1 // both fold, and the recompute has its own copy of its rows
	b.resident = max(total-b.recent-sortingPerStep*b.step-s.catalog.current.Sizes().Memory, total/8)
	return b
}
