package entry

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// A log's files expire by when they were written. An event that has moved to another shard is older than its file, and must go sooner.

// AgingSteps is how many times in a retention such events are looked for.
const AgingSteps = 8

// Outlived says which events a log may have lost so. Before is zero if it has lost none.
type Outlived struct {
	Before int64 // their arrival
	// Their entries were logged before LoggedBefore, and none is after Through. A loaded event may have arrived long before its entry.
	LoggedBefore int64
	Through      uint64
}

// MissedUntil returns a time up to which a reader must have had all that was logged, to lack none of them when it goes on after an entry.
func (o Outlived) MissedUntil(after uint64) int64 {
	if after < o.Through {
		return o.LoggedBefore
	}
	return o.Before
}

// An Outliving says which whole events have outlived the retention. Its zero value has none.
type Outliving struct {
	// Before is the arrival from which they stay.
	Before int64
	// BeganAt is when the cluster was founded. A restored event ages from then at the earliest.
	BeganAt int64
}

// Has reports whether a row's event is one of those, given the time of its entry.
func (o Outliving) Has(row *event.Row, logged int64) bool {
	e := &row.Event
	return e.Time < o.Before && len(e.ID()) > 0 && max(Arrival(e, logged), o.BeganAt) < o.Before
}

// Pruner returns an edit that takes them out of the entries that it accepts.
func (o Outliving) Pruner(accepts func(index uint64) bool) shardlog.Edit {
	return func(stored shardlog.Entry) []byte {
		if e, err := raft.DecodeEntry(stored); err != nil || KindOf(e) != Rows || !accepts(stored.Index) {
			return nil
		}
		logged := TimeOf(stored)
		if logged == 0 {
			logged = o.Before // which keeps the rows that arrived with their entry
		}
		return editFrames(stored, func(f *Frame) []byte {
			kept := make([]byte, 0, len(f.Rows))
			err := event.EachRow(f.Rows, func(row *event.Row) error {
				if !o.Has(row, logged) {
					kept = event.AppendRow(kept, row.Flags, row.Groups, row.Event.Bytes())
				}
				return nil
			})
			if err != nil || len(kept) == len(f.Rows) {
				return nil
			}
			return kept
		})
	}
}
