package inspect

import (
	"context"
	"math"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Sighting sums up the events that an erasure would take one field from. Its times are theirs, in Unix milliseconds.
type Sighting struct {
	Copies         int64 // those that the shard keeps whole, so that shards' counts add up
	Oldest, Newest int64
}

// Sightings are by field number.
type Sightings map[uint8]Sighting

// Add takes in more events of a field.
func (s Sightings) Add(field uint8, more Sighting) {
	if had, found := s[field]; found {
		more = Sighting{had.Copies + more.Copies, min(had.Oldest, more.Oldest), max(had.Newest, more.Newest)}
	}
	s[field] = more
}

// loggedEarly is how long before its time an event can be logged: a minute by the intake's rule, and the rest for clocks that differ.
const loggedEarly = 70 * feature.Second

// Sight finds what some tombstones' marks would erase from the events that are dated from since on, however far ahead.
func (v View) Sight(ctx context.Context, marker event.Marker, marks []event.Hash, fields []string, since int64) (Sightings, error) {
	var list event.TombstoneList
	for _, mark := range marks {
		list = list.With(event.Tombstone{Mark: mark, At: math.MaxInt64})
	}
	found, wanted, step := Sightings{}, event.NewErasures(marker, list, fields), v.pacer(ctx)
	return found, v.open.Rows(v.open.LastBefore(since-loggedEarly, 0, v.through)+1, v.through, func(_ uint64, row *event.Row) error {
		e := &row.Event
		if e.Time < since {
			return step()
		}
		one := Sighting{Oldest: e.Time, Newest: e.Time}
		if row.Flags&event.Home != 0 {
			one.Copies = 1
		}
		for field, erased := uint8(0), wanted.Fields(e); erased>>field != 0; field++ {
			if erased.Has(field) {
				found.Add(field, one)
			}
		}
		return step()
	})
}
