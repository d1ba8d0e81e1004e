package fold

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A recount works out the record.Doubt of a lifetime last_seen, and follows any correction that displaces a copy in the earlier runs.
// But a rebuild or a restore may bring the carried copy with its correction, or after it. That displaces nothing, and must be recounted too.

// noEntry is a value that no last_seen has. Taking it back changes a list only by having it recounted.
const noEntry = -1

// recountMoved takes the fold's copies of some ids, and their older ones.
func (l *lane) recountMoved(places []copyPlace, older map[event.Hash][]ids.Copy) {
	var row event.Row
	var all []record.Change
	hasTags := func(place copyPlace) bool {
		_, _ = row.Decode(l.rowsAt(place)) // it has been decoded before
		return len(row.Event.Tags()) > 0
	}
	for l.Rules.Lifetimes != 0 && len(places) > 0 {
		own := places[:nextID(places, 1)]
		if places, all = places[len(own):], all[:0]; !slices.ContainsFunc(own, hasTags) {
			continue
		}
		for _, c := range older[l.idAt(own[0])] {
			_, _ = row.Decode(c.Row) // likewise
			all = l.Rules.AppendChanges(all, &row)
		}
		for _, place := range own {
			_, _ = row.Decode(l.rowsAt(place))
			all = l.Rules.AppendChanges(all, &row)
		}
		for _, place := range own {
			if hasTags(place) {
				l.recountIfMoved(&row, all)
			}
		}
	}
}

func (l *lane) recountIfMoved(row *event.Row, others []record.Change) {
	for _, c := range l.Rules.AppendChanges(nil, row) {
		for _, f := range c.Shape.Group.Features {
			if f.HasReliedOn(&row.Event) && c.IsMovedBack(f, others) {
				added := c
				added.Features = 1 << f.Bit
				undone := added
				undone.Undo = true
				l.addChanges([]record.Change{added, undone}) // so that the fold has a record for the key
				l.noteLoss(loss{c.Key, newHead(c.Shape, c.Time, added.Features, 0), noEntry, 0})
			}
		}
	}
}
