package event

import (
	"bytes"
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
		if NewErasures(NewHasher([]byte("other")).Marker(), list).Scrubbed(&e) != nil {
			t.Error("a tombstone works under another secret")
		}
		NewErasures(hasher.Marker(), list).Scrub(&e)
		if e.Present() != kept || e.Copy != copyID || string(e.ID()) != "order" || e.Identifier(1) != device ||
			e.Integer(2) != -5 || string(e.Label(4)) != "NL" {
			t.Errorf("at %d the event became %+v", time, e)
		}
		if e.LastErasure(0b10) != 0 || kept.Has(0) && e.LastErasure(0b11) != 200 {
			t.Errorf("at %d its keys follow the wrong erasure", time)
		}
	}
}
