package feature

import (
	"reflect"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestOnlyNamesThatCanBeDeclaredAreLacking(t *testing.T) {
	own := Schema{[]Field{{Name: "address", Type: Key}}, []string{"auth"}}
	other := Schema{[]Field{{Name: "address", Type: IP}, {Name: "net", Type: Network, From: "address"}, {Name: "payer", Type: Key}}, []string{"refund", "auth"}}
	if got, want := own.Lacking(&other), (&Schema{other.Fields[2:], other.Types[:1]}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestATranslatedRowKeepsItsNamesAndItsCall(t *testing.T) {
	payer, amount := Field{Name: "payer", Type: Label}, Field{Name: "amount", Type: Integer}
	own := &Set{Version: 3, Rules: Rules{Schema: Schema{[]Field{amount}, []string{"login", "refund"}}}}
	other := &Set{Version: 5, Rules: Rules{Schema: Schema{[]Field{payer, amount}, []string{"refund", "lost"}}}}
	for eventType, kept := range []bool{true, false} {
		var b event.Builder
		b.SetLabel(0, "x")
		b.SetInteger(1, 7)
		var row event.Row
		e, stamp := &row.Event, event.Stamp{Arrived: 20}
		must.Succeed(t, e.Decode(stamp.Append(b.Append(nil, event.NewHasher(nil), event.Head{ID: "a", Type: uint8(eventType), Time: 10, Version: 5}), 10)))
		before := e.Copy
		if own.TranslationFrom(other).Apply(&row) != kept {
			t.Errorf("type %d: kept isn't %v", eventType, kept)
		}
		got, _ := e.Stamp()
		if kept && (e.Type != 1 || e.Present() != 1 || e.Integer(0) != 7 || e.Version != 3 || e.Copy != before || string(e.ID()) != "a" || got != stamp) {
			t.Errorf("it became %+v", e)
		}
	}
}

func TestADerivedFieldLeavesTheLastRoomToItsSource(t *testing.T) {
	other := Schema{Fields: []Field{{Name: "net", Type: Network, From: "address"}, {Name: "address", Type: IP}}}
	for room, want := range []*Schema{1: {Fields: other.Fields[1:]}, 2: &other, 3: &other} {
		own := Schema{Fields: slices.Repeat([]Field{{Name: "card"}}, event.MaxFields-room)}
		if got := own.Lacking(&other); !reflect.DeepEqual(got, want) {
			t.Errorf("with room for %d fields: got %+v, want %+v", room, got, want)
		}
	}
}
