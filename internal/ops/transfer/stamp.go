package transfer

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/model/version"
)

// stampImported takes well-formed events, and marks those without a stamp as imported.
//
// Before version.Third it can only say that a recent one arrives when it is logged. Otherwise that would pass for an earlier release's
// live event, which arrived at its own time.
func stampImported(m *cluster.Map, events [][]byte, now time.Time) {
	if m.Active.Retired() { // release 0.4 may still have to read the logs
		return
	}
	stamp := event.Stamp{Arrived: event.WhenLogged, Imported: m.Active >= version.Third}
	recent := now.Add(-limits.MaxImportedFuture).UnixMilli() // a leader's clock may be behind
	size := len(events)
	for _, encoded := range events {
		size += len(encoded)
	}
	room := make([]byte, 0, size) // one allocation, since an import stamps every row
	var e event.Event
	for i, encoded := range events {
		_ = e.Decode(encoded)
		if _, stamped := e.Stamp(); !stamped && (stamp.Imported || e.Time >= recent) {
			start := len(room)
			room = stamp.Append(append(room, encoded...), e.Time)
			events[i] = slices.Clip(room[start:])
		}
	}
}
