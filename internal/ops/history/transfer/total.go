package transfer

import "github.com/cespare/xxhash/v2"

// A Total sums up some events in any order, so that rows which came twice can't stand in for missing ones.
type Total struct {
	Rows int64  `json:"rows"`
	Sum  uint64 `json:"sum,string"`
}

// Count adds an event, given its id and its time in Unix milliseconds.
func (t *Total) Count(id string, time int64) {
	t.Add(Total{1, xxhash.Sum64String(id) * uint64(2*time+1)})
}

// Add adds other events.
func (t *Total) Add(more Total) { t.Rows, t.Sum = t.Rows+more.Rows, t.Sum+more.Sum }
