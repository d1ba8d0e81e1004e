package transfer

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
)

// stampFresh takes well-formed events, and marks the recent ones as imported. Otherwise one that is logged
// soon after its time would pass for an earlier release's live event, which arrived at that time.
func stampFresh(m *cluster.Map, events [][]byte, now time.Time) {
	if m.Active < version.Second {
		return
	}
	oldest := now.Add(-futureLimit).UnixMilli() // a leader's clock may be behind
	var e event.Event
	for i, encoded := range events {
		_ = e.Decode(encoded)
		if _, stamped := e.Stamp(); !stamped && e.Time >= oldest {
			events[i] = event.Stamp{Arrived: event.WhenLogged}.Append(slices.Clip(encoded), e.Time)
		}
	}
}
