package featurefile_test

import (
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAKeysLastValuesArePlacedLikeTheFirst(t *testing.T) {
	defs := must.Get(featurefile.Parse("test", []byte(`
fields: {card: key, device: key, lat: integer, lon: integer}
features:
  - {name: count, events: auth, by: [card, device], place_by: device, window: 1d}
  - {name: lat, events: auth, by: [card, device], place_by: card, window: 1d, last: lat}
  - {name: lon, events: auth, by: [card, device], place_by: device, window: 1d, last: lon}
  - {name: lon_before, events: auth, by: [card, device], window: 1d, last: lon, nth: 2}
  - {name: device_lat, events: auth, by: [device], window: 1d, last: lat}`)))
	for name, want := range map[string]string{"count": "device", "lat": "card", "lon": "card", "lon_before": "card", "device_lat": ""} {
		if got := defs.Feature(name).Group.PlaceBy; got != want {
			t.Errorf("%s is placed by %q, not %q", name, got, want)
		}
	}
}
