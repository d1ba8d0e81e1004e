package ids

import (
	"math"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// An id file lists the log entries that have an id's first few copies under the id. Any more are listed for each key,
// under a Name, so that one more copy has no reason to read those on other keys. These two stand among the entries.
const (
	// ByKey says that the id has such names.
	ByKey = math.MaxUint64
	// Complete says that a name's list takes the place of those in earlier files.
	Complete = 0
)

// Name returns the name for the copies of an event on the key of one of its changes. An erasure doesn't alter it.
func Name(e *event.Event, c *record.Change) event.Hash {
	return e.Copy.ID().Combine(c.Shape.Family.KeyAfter(e, 0))
}

// EarliestName returns the name for the copy of an id with the earliest time, if that isn't among the first few.
func EarliestName(id event.Hash) event.Hash { return id.Combine(id) }

// Sought is an id whose older copies are needed on some keys.
type Sought struct {
	ID    event.Hash
	Names []event.Hash
}
