package event

import (
	"errors"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestAScrubbedEventConfirmsNoGuessAtItsIdentifier(t *testing.T) {
	hasher := NewHasher([]byte("secret"))
	withCard := func(card string) (e Event) {
		var b Builder
		b.SetIdentifier(0, hasher.Identifier([]byte(card)))
		b.SetInteger(1, 1299)
		must.Succeed(t, e.Decode(b.Append(nil, hasher, Head{ID: "order", Time: 100})))
		return e
	}
	stored := withCard("4242")
	list := TombstoneList{}.With(Tombstone{hasher.Marker().Mark(stored.Identifier(0)), 200})
	if NewErasures(hasher.Marker(), list, []string{"card", "amount"}).Scrub(&stored); stored.Present().Has(0) {
		t.Fatal("the event kept its card")
	}
	var broken error
	if withCard("4242").Copy == stored.Copy && withCard("4243").Copy != stored.Copy {
		broken = errors.New("its checksum tells the erased card from another")
	}
	knownbug.Shows(t, "an erasure leaves a checksum of the original event", broken)
}
