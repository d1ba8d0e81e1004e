package inspect

import (
	"context"
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
)

// A Sighting sums up the events that an erasure would take one field from. Its times are theirs, in Unix milliseconds.
type Sighting struct {
	Copies         int64 // those whose home the shard is, so that shards' counts add up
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

// A Query asks what some tombstones' marks would erase from the events that are dated from Since on, however far ahead.
type Query struct {
	Marks   []event.Hash
	Fields  []string // the current map's, which the replica's node may lack
	Derived event.FieldMask
	Since   int64
	// WithGuests asks for the guests. Calls, if there are any, asks which of them are at home.
	WithGuests bool
	Calls      []uint64
	RenewedIn  uint32 // as in the current map
	// ListsHomes asks for Homes in the place of Copies. While a shard retires, its events are at home on its takers too.
	ListsHomes bool
}

// Found is one shard's answer to a Query.
type Found struct {
	Sightings
	// Guests are the events, by call, that the shard has without knowing their home to have them. If their home
	// moved before it was delivered to, or has lost its disks, no shard has them as its own.
	Guests map[uint64]Guest
	AtHome []uint64           // of the query's calls
	Homes  map[uint64][]Guest // the copies, by id and time
}

// A Guest is such an event.
type Guest struct {
	Fields event.FieldMask // that it would lose
	Time   int64
}

// AddEvent takes in an event that would lose some fields.
func (s Sightings) AddEvent(fields event.FieldMask, time, copies int64) {
	for field := uint8(0); fields>>field != 0; field++ {
		if fields.Has(field) {
			s.Add(field, Sighting{copies, time, time})
		}
	}
}

func (q *Query) erasures(marker event.Marker) *event.Erasures {
	var list event.TombstoneList
	for _, mark := range q.Marks {
		list = event.Tombstone{Mark: mark, At: math.MaxInt64}.Append(list)
	}
	return event.NewErasures(marker, list, event.Declared{Names: q.Fields, Derived: q.Derived})
}

// mostCounted bounds the calls that a search remembers, so as to count once any that was logged again soon afterwards.
const mostCounted = 1 << 16

// Search returns a function that adds a row to what is found.
func (q *Query) Search(marker event.Marker) (*Found, func(*event.Row)) {
	found, wanted := &Found{Sightings: Sightings{}, Guests: map[uint64]Guest{}, Homes: map[uint64][]Guest{}}, q.erasures(marker)
	calls, counted := slices.Sorted(slices.Values(q.Calls)), map[uint64]event.FieldMask{}
	return found, func(row *event.Row) {
		e := &row.Event
		if e.Time < q.Since {
			return
		}
		erased, call := wanted.Fields(e), callOf(e)
		switch {
		case erased == 0:
		case row.Flags&event.Home != 0:
			if len(counted) == mostCounted {
				clear(counted)
			}
			erased, counted[call] = erased&^counted[call], erased|counted[call]
			if q.ListsHomes {
				found.Homes[call&^senderBits] = append(found.Homes[call&^senderBits], Guest{erased, e.Time})
			} else {
				found.AddEvent(erased, e.Time, 1)
			}
			found.AtHome = appendSameCalls(found.AtHome, calls, call)
		default:
			if found.AddEvent(erased, e.Time, 0); q.WithGuests && row.MayLackHome(q.RenewedIn) {
				found.Guests[call] = Guest{erased, e.Time}
			}
		}
	}
}

// senderBits of a call are from its sender, and the others from its id and time.
const senderBits = 1<<20 - 1

func callOf(e *event.Event) uint64 {
	return e.Copy.ID().Combine(event.Hash{Hi: uint64(e.Time)}).Combine(event.Hash{}).Hi&^senderBits | uint64(e.Sender)&senderBits
}

// appendSameCalls appends those of some sorted calls that one may be. Either may have lost its sender in a segment.
func appendSameCalls(dst, calls []uint64, call uint64) []uint64 {
	unmarked := call &^ senderBits
	for i, _ := slices.BinarySearch(calls, unmarked); i < len(calls) && calls[i]&^senderBits == unmarked; i++ {
		if calls[i] == call || calls[i] == unmarked || call == unmarked {
			dst = append(dst, calls[i])
		}
	}
	return dst
}

// Sight answers a query from the log.
func (v View) Sight(ctx context.Context, marker event.Marker, q *Query) (*Found, error) {
	found, note := q.Search(marker)
	if len(q.Marks) == 0 {
		return found, nil
	}
	within := shardlog.Span{From: v.open.LastBefore(q.Since-loggedEarly, 0, v.through) + 1, To: v.through}
	some, err := v.open.Find(host.Stream, q.erasures(marker).MarksIn(1<<len(q.Fields)-1), within, func() error { return v.pace(ctx) })
	for recent := v.anyDatedFrom(ctx, q.Since); len(some) > 0 && err == nil; some = some[1:] {
		err = v.open.RowsIf(recent, some[0].From, some[0].To, func(_ uint64, row *event.Row) error {
			note(row)
			return nil
		})
	}
	return found, err
}

// anyDatedFrom returns a paced test of rows that hashes nothing. A long list has no use for the index, so it tests all of a busy minute.
func (v View) anyDatedFrom(ctx context.Context, time int64) func(rows []byte) (bool, error) {
	step := v.pacer(ctx)
	return func(rows []byte) (found bool, err error) {
		err = event.EachRow(rows, func(row *event.Row) error {
			found = found || row.Event.Time >= time
			return step()
		})
		return found, err
	}
}
