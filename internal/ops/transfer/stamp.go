package transfer

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// stampImported takes well-formed events, and marks those without a stamp as imported.
func stampImported(events [][]byte) {
	stamp := event.Stamp{Arrived: event.WhenLogged, Imported: true}
	size := len(events)
	for _, encoded := range events {
		size += len(encoded)
	}
	room := make([]byte, 0, size) // one allocation, since an import stamps every row
	var e event.Event
	for i, encoded := range events {
		_ = e.Decode(encoded)
		if _, stamped := e.Stamp(); !stamped {
			start := len(room)
			room = stamp.Append(append(room, encoded...), e.Time)
			events[i] = slices.Clip(room[start:])
		}
	}
}
