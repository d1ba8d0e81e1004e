package featurefile_test

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugLastValuesWhoseByIsInAnotherOrderAreOnOtherShards(t *testing.T) {
	defs := must.Get(featurefile.Parse("f", []byte(`
fields: {card: key, device: key, lat: integer, lon: integer}
features:
  - {name: lat, events: auth, by: [card, device], window: 1h, last: lat}
  - {name: lon, events: auth, by: [device, card], window: 1h, last: lon}
`)))
	hasher := event.NewHasher([]byte("secret"))
	var b event.Builder
	for _, name := range []string{"card", "device"} {
		number, _ := defs.FieldNumber(name)
		b.SetIdentifier(number, hasher.Identifier([]byte(name)))
	}
	var e event.Event
	must.Succeed(t, e.Decode(b.Append(nil, hasher, event.Head{ID: "a", Time: 1})))
	var broken error
	if defs.Feature("lat").Group.Route(&e) != defs.Feature("lon").Group.Route(&e) {
		broken = errors.New("one key has two routes")
	}
	knownbug.Shows(t, "the order of by decides a key's shard", broken, "two routes")
}
