package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// Stored copies count only in the features that their tags name, so no release may spell a rule's tag otherwise.
func TestARulesTagNeverChanges(t *testing.T) {
	defs := must.Get(featurefile.Parse("test", []byte(`
fields: {card: key, amount: integer, status: label}
features:
  - {name: a, events: [auth, refund], by: card, window: lifetime, first_seen: true, exclude_current: true}
  - {name: b, events: auth, by: card, window: lifetime, last_seen: true, where: {status: [ok, captured]}}
  - {name: c, events: auth, by: card, window: lifetime, max: amount, where: {amount: {ge: 5}}}
  - {name: d, events: auth, by: [card, status], window: lifetime, min: amount}`)))
	hasher := event.NewHasher(nil)
	var b event.Builder
	b.SetIdentifier(0, hasher.Identifier([]byte("card")))
	b.SetInteger(1, 100)
	b.SetLabel(2, "ok")
	var original, carried event.Event
	must.Succeed(t, original.Decode(b.Append(nil, hasher, event.Head{ID: "a", Time: 1, Version: 1})))
	must.Succeed(t, carried.Decode(defs.AppendCarried(nil, &original, 0b11, event.BoundPrefix)))
	if got, want := string(carried.Tags()), "-1feddc4c-92168676-a5724f80-e51f8266"; got != want {
		t.Errorf("the tags are %s, and were %s", got, want)
	}
}
