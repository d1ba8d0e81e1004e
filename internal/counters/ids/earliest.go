package ids

import "example.com/velocity/internal/model/event"

// Earliest returns the earliest time among before and the copies of an id that are in RAM.
func (x *Index) Earliest(id event.Hash, before int64) int64 {
	var row located
	note := func(position uint64) {
		if position >= x.table.oldest && x.rowAt(position, &row) != nil && row.Event.Copy.ID() == id {
			before = min(before, row.Event.Time)
		}
	}
	x.scratch.found, _ = x.table.find(x.scratch.found[:0], id)
	for _, s := range x.scratch.found {
		if position, _ := x.table.position(*s); s.kind() != withHistory {
			note(position)
		}
	}
	if h := x.histories.byID[id]; h != nil {
		before = min(before, h.earliest.time)
		for _, p := range h.waiting {
			if q := p.decoded(&row); q.adds {
				before = min(before, q.row.Event.Time)
			}
		}
	}
	return before
}
