package explain

import (
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Past is what one shard's log tells of a key's window at an earlier time.
type Past struct {
	Copies  []Copy       // that had arrived by then
	Later   []event.Hash // the ids of those in the window that were logged afterwards, as far as they were sought
	Expired bool         // the log has let some of the window go
	// Unsought says that the search ended before the log does, so that Later may lack some.
	Unsought bool
	// KeptFrom is a time before which it may have let copies go, or zero.
	KeptFrom int64
	// Current has up to two different copies on the key that arrived in that very millisecond, whether or not the feature counts them.
	Current []Copy `json:",omitempty"`
	// Evidence is nil from a node of release 0.5.
	Evidence *Evidence
}

// At recounts a figure as of an earlier time, from what every shard tells. It fails if their logs don't cover its window,
// or the id memory before one of its events. compared is as in a Figure.
func At(f *feature.Feature, compared event.Hash, at, now int64, shards []Past, page Page) (*Report, error) {
	var copies, current []Copy
	var certainFrom int64
	later := map[event.Hash]bool{}
	for _, past := range shards {
		if past.Expired {
			return nil, fmt.Errorf("the log no longer covers that window, which starts at %s", moment(f.WindowStart(at)).Format(time.RFC3339))
		}
		if past.KeptFrom != 0 { // the logs keep all that a present value depends on
			certainFrom = max(certainFrom, min(past.KeptFrom+f.IDMemory, now-f.Window-f.Bucket))
		}
		copies, current = append(copies, past.Copies...), append(current, past.Current...)
		for _, id := range past.Later {
			later[id] = true
		}
	}
	// A carried copy has the arrival at its key's shard, which may be before its original's.
	copies = slices.DeleteFunc(copies, func(c Copy) bool { return later[c.ID] && isCarried(c.Text) })
	for _, c := range copies {
		delete(later, c.ID)
	}
	if slices.ContainsFunc(shards, func(past Past) bool { return past.Unsought }) { // then no event has moved, and a part would mislead
		clear(later)
	}
	figure := Figure{Feature: f, AsOf: at, Compared: compared}
	if certainFrom > f.WindowStart(at) && figure.restsOnEventBefore(certainFrom, copies) {
		return nil, fmt.Errorf("the log no longer covers that window's id memory: the key's events before %s may be replays of some that have expired",
			moment(certainFrom).Format(time.RFC3339))
	}
	report := figure.Explain(copies, page)
	report.Value, report.Matches, report.LoggedLater = report.Recounted, true, len(later)
	report.Scored = figure.scored(current, copies, shards)
	report.Reply = report.Scored.reply()
	return report, nil
}

// restsOnEventBefore reports whether an event that the figure counts, or its reset, is dated before a time.
func (g *Figure) restsOnEventBefore(end int64, copies []Copy) bool {
	events, _, reset := g.unclearedEvents(copies)
	return len(events) > 0 && events[len(events)-1].Time < end || reset != nil && reset.Time < end
}
