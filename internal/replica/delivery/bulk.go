package delivery

import "example.com/velocity/internal/model/event"

// BulkStep returns about the most bytes in one offer, given a replica's memory for counters.
// A leader takes an offer whole, so it must be a small part of what lies between counters.Store's NearlyFull and Full.
func BulkStep(memory int64) int { return int(min(memory/96, ImportStep)) }

// RowLists are the rows for one shard, in a list for each offer.
type RowLists [][]byte

// Add appends a row. Once the last list has step bytes, it starts another, with the given capacity.
func (l *RowLists) Add(flags event.RowFlags, families event.FamilyMask, encoded []byte, step, capacity int) {
	if len(*l) == 0 || len((*l)[len(*l)-1]) >= step {
		*l = append(*l, make([]byte, 0, capacity))
	}
	last := &(*l)[len(*l)-1]
	*last = event.AppendRow(*last, flags, families, encoded)
}
