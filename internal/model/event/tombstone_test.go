package event

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func TestAnErasureTakesOnlyItsIdentifierFromOnlyOlderEvents(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	card, device := hasher.Identifier([]byte("card")), hasher.Identifier([]byte("device"))
	list := TombstoneList{}.With(Tombstone{hasher.Marker().Mark(card), 100}).With(Tombstone{hasher.Marker().Mark(card), 200})
	if bytes.Contains(list, card.Append(nil)) {
		t.Error("a tombstone holds the identifier's own hash")
	}
	var b Builder
	b.SetIdentifier(0, card)
	b.SetIdentifier(1, device)
	b.SetInteger(2, -5)
	b.SetIdentifier(3, card)
	b.SetLabel(4, "NL")
	for time, kept := range map[int64]FieldMask{0: 0b10110, 200: 0b10110, 201: 0b11111} {
		var e Event
		if err := e.Decode(b.Append(nil, hasher, Head{ID: "order", Time: time})); err != nil {
			t.Fatal(err)
		}
		copyID := e.Copy
		if NewErasures(NewHasher([]byte("other")).Marker(), list, Declared{}).Scrubbed(&e) != nil {
			t.Error("a tombstone works under another secret")
		}
		NewErasures(hasher.Marker(), list, Declared{Names: []string{"card", "device", "amount", "payee", "country"}}).Scrub(&e)
		if e.Present() != kept || e.Copy != copyID || string(e.ID()) != "order" || e.Identifier(1) != device ||
			e.Integer(2) != -5 || string(e.Label(4)) != "NL" {
			t.Errorf("at %d the event became %+v", time, e)
		}
		if e.LastErasure(0b10) != 0 || kept.Has(0) && e.LastErasure(0b11) != 200 {
			t.Errorf("at %d its keys follow the wrong erasure", time)
		}
	}
}

func TestATombstoneForOneFieldFollowsItsName(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	marker, value := hasher.Marker(), hasher.Identifier([]byte("1001"))
	inAccount := TombstoneList{}.With(Tombstone{marker.MarkIn("account", value), 200})
	both := inAccount.With(Tombstone{marker.Mark(value), 100})
	var b Builder
	b.SetIdentifier(0, value)
	b.SetIdentifier(1, value)
	for _, c := range []struct {
		list   TombstoneList
		fields []string
		time   int64
		lost   FieldMask
	}{
		{inAccount, []string{"account", "merchant"}, 100, 0b01},
		{inAccount, []string{"merchant", "account"}, 100, 0b10},
		{inAccount, []string{"merchant", "device"}, 100, 0},
		{both, []string{"account", "merchant"}, 100, 0b11},
		{both, []string{"account", "merchant"}, 200, 0b01},
		{both, []string{"account", "merchant"}, 201, 0},
	} {
		var e Event
		if err := e.Decode(b.Append(nil, hasher, Head{ID: "order", Time: c.time})); err != nil {
			t.Fatal(err)
		}
		if lost := NewErasures(marker, c.list, Declared{Names: c.fields}).Fields(&e); lost != c.lost {
			t.Errorf("with %d tombstones, the fields %v at %d lose %b, want %b", c.list.Len(), c.fields, c.time, lost, c.lost)
		}
	}
	x := NewErasures(marker, inAccount, Declared{Names: []string{"merchant", "account"}})
	for field, want := range []bool{false, true} {
		if got := slices.Contains(slices.Collect(x.MarksIn(1<<uint8(field))), marker.Mark(value)); got != want {
			t.Errorf("field %d has the identifier among its marks: %v", field, got)
		}
	}
}

func TestAnErasedIdentifierIsFoundInAnyRowOfAFrame(t *testing.T) {
	const rows, fields = 40, 20
	hasher, names := NewHasher([]byte("secret")), make([]string, fields)
	identifier := func(row, field int) Hash { return hasher.Identifier(fmt.Append(nil, row, field)) }
	var frame []byte
	for row := range rows {
		var b Builder
		for field := row % 3; field < fields; field++ {
			names[field] = fmt.Sprint("field", field)
			b.SetIdentifier(uint8(field), identifier(row, field))
		}
		frame = AppendRow(frame, Home, 1, b.Append(nil, hasher, Head{ID: "id", Time: 300}))
	}
	var others TombstoneList // so many that the filter often errs
	for n := range 300_000 {
		others = Tombstone{identifier(-1, n), 100}.Append(others)
	}
	sequence := Sequence{}.With(others)
	for row := range rows {
		field := 2 + row%(fields-2)
		for name, found := range map[string]bool{names[field]: true, "another": false} {
			erased := sequence.With(TombstoneList{}.With(Tombstone{hasher.Marker().MarkIn(name, identifier(row, field)), 100}))
			if erased.Erasures(hasher.Marker(), 0, Declared{Names: names}).HasAnyIn(frame) != found {
				t.Errorf("row %d's field %d was erased from %s: want found to be %v", row, field, name, found)
			}
		}
	}
}

func TestEachMarkGivesTheMarksInOrder(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	var identifiers []byte
	var want []Hash
	for n := range 50 {
		var got []Hash
		hasher.Marker().EachMark(identifiers, func(mark Hash) { got = append(got, mark) })
		if !slices.Equal(got, want) {
			t.Fatalf("%d identifiers have the marks %v, and not %v", n, got, want)
		}
		next := hasher.Identifier(fmt.Append(nil, n))
		identifiers, want = next.Append(identifiers), append(want, hasher.Marker().Mark(next))
	}
}

func TestATombstoneForTheSentFieldsSparesTheDerivedOnes(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	marker, value := hasher.Marker(), hasher.Identifier([]byte("411111"))
	var b Builder
	for field := range uint8(3) {
		b.SetIdentifier(field, value)
	}
	var e Event
	if err := e.Decode(b.Append(nil, hasher, Head{ID: "a", Time: 50})); err != nil {
		t.Fatal(err)
	}
	list := Tombstone{marker.MarkInSent(value), 100}.Append(nil)
	x := NewErasures(marker, list, Declared{Names: []string{"account", "bin", "added later"}, Derived: 0b010})
	if lost := x.Fields(&e); lost != 0b101 || e.Decode(x.Scrubbed(&e)) != nil || x.Has(&e) {
		t.Errorf("the event loses the fields %b", lost)
	}
	if !slices.Contains(slices.Collect(x.MarksIn(0b001)), marker.Mark(value)) {
		t.Error("a search by key would miss the identifier")
	}
}
