package sim

import (
	"fmt"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
)

// A log's size must follow from its events, and not from the backfills, moves of keys and recoveries that it has been through.

// A rowCount is that of some logs.
type rowCount struct {
	// repeats are those that no caller sent, and that bring their shard nothing that earlier rows haven't.
	rows, repeats int
}

// checkRepeats allows a quarter more rows than are needed. Lifetime features are exempt, since they log rows again on purpose.
func (ex *examiner) checkRepeats() {
	if ex.Lasting || ex.Ruin || len(ex.report.Broken) > 0 {
		return
	}
	t := ex.countRows()
	ex.report.Rows, ex.report.Repeats = t.rows, t.repeats
	if needed := t.rows - t.repeats; t.repeats > needed/4 {
		ex.broke("the logs have %d rows, where %d would do", t.rows, needed)
	}
}

func (w *world) countRows() (t rowCount) {
	defs := w.newestMap().Features
	for _, s := range w.newestMap().Shards {
		had := map[string]bool{}
		err := withView(w.machines[s.Seats[0]-1].node.Replica(s.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error {
				uses, call, isNew := usesOf(defs, row), "", false
				if e := &row.Event; e.Sender != 0 { // each of a caller's retries has a row in any cluster
					call = fmt.Sprint(e.Sender, e.Copy.Variant)
				}
				for _, use := range uses {
					isNew = isNew || !had[use+call]
					had[use], had[use+call] = true, true
				}
				if stamp, _ := row.Event.Stamp(); !stamp.Live && len(uses) > 0 && !isNew {
					t.repeats++
				}
				t.rows++
				return nil
			})
		})
		if err != nil {
			w.broke("reading the log of shard %d: %v", s.ID, err)
		}
	}
	return t
}

// usesOf names what a row is good for: counting its copy in each group, and keeping it whole.
func usesOf(defs *feature.Set, row *event.Row) (uses []string) {
	e := &row.Event
	for m := row.Groups; m != 0; m &= m - 1 {
		if group := defs.CountedOn(m.First(), e); group != nil {
			var slim event.Event
			_ = slim.Decode(e.AppendSlim(nil, group.Needs)) // it was just encoded
			uses = append(uses, fmt.Sprintf("%v in %d: %x", e.Copy.ID(), group.Slot, slim.Content()))
		}
	}
	stamp, stamped := e.Stamp()
	if stamp.Imported { // only a call's arrival tells it from an equal copy
		stamp.Arrived = 0
	}
	if row.Flags&event.Home != 0 || stamped && !stamp.Live {
		uses = append(uses, fmt.Sprintf("%v whole at %d: %x", e.Copy.ID(), stamp.Arrived, e.Content()))
	}
	if row.Flags&event.Home != 0 {
		uses = append(uses, fmt.Sprintf("%v home at %d: %x", e.Copy.ID(), stamp.Arrived, e.Content()))
	}
	return uses
}
