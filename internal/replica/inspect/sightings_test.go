package inspect

import (
	"maps"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestACallThatWasDeliveredToItsOwnHomeIsSightedOnce(t *testing.T) {
	hasher := event.NewHasher(nil)
	card := hasher.Identifier([]byte("c"))
	q := Query{Marks: []event.Hash{hasher.Marker().Mark(card)}, Fields: []string{"card"}}
	found, note := q.Search(hasher.Marker())
	for _, id := range []string{"first", "second", "first"} {
		var b event.Builder
		b.SetIdentifier(0, card)
		row := event.Row{Flags: event.Home}
		must.Succeed(t, row.Event.Decode(b.Append(nil, hasher, event.Head{ID: id, Time: 1})))
		note(&row)
	}
	if found.Sightings[0].Copies != 2 {
		t.Errorf("got %v", found.Sightings)
	}
}

func TestAGuestIsMatchedWithItsHomeThoughEitherHasLostItsMarks(t *testing.T) {
	hasher := event.NewHasher(nil)
	card := hasher.Identifier([]byte("c"))
	search := func(flags, unmarked event.RowFlags, calls []uint64) *Found {
		var b event.Builder
		b.SetIdentifier(0, card)
		row, encoded := event.Row{Flags: flags}, b.Append(nil, hasher, event.Head{ID: "order", Time: 1})
		if flags != unmarked {
			event.Call{Sender: 7, Variant: 1}.Mark(encoded)
		}
		must.Succeed(t, row.Event.Decode(encoded))
		q := Query{Marks: []event.Hash{hasher.Marker().Mark(card)}, Fields: []string{"card"}, WithGuests: true, Calls: calls}
		found, note := q.Search(hasher.Marker())
		note(&row)
		return found
	}
	for _, unmarked := range []event.RowFlags{event.Home, event.Forward} {
		guests := slices.Collect(maps.Keys(search(event.Forward, unmarked, nil).Guests))
		if atHome := search(event.Home, unmarked, guests).AtHome; len(guests) != 1 || !slices.Equal(atHome, guests) {
			t.Errorf("of the guests %v, %v are at home", guests, atHome)
		}
	}
}
