package rules

import "testing"

func TestParseKeepsWhatItCanJudge(t *testing.T) {
	set, err := Parse([]byte(`
fields: {card: key, amount: integer, country: label, net: {network: ip}}
features:
  - {name: 1m, events: [auth], by: [card], window: 1m}
  - {name: 10m, events: [auth], by: [card], window: 10m}
  - {name: 1h, events: [auth], by: [card], window: 1h}
  - {name: 7d, events: [auth], by: [card], window: 7d}
  - {name: 30d, events: [auth], by: [card], window: 30d}
  - {name: own bucket, events: [auth], by: [card], window: 1h, bucket: 10s}
  - {name: unknown option, events: [auth], by: [card], window: 1h, avg: amount}
  - {name: unknown field type, events: [auth], by: [card, net], window: 1h}
  - {name: shared key, events: [auth], by: [country], window: 1h}
`))
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]Span{"1m": 1e3, "10m": 1e4, "1h": 6e4, "7d": 36e5, "30d": 864e5, "own bucket": 1e4}
	if len(set.Features) != len(want) {
		t.Errorf("kept %d features, want %d", len(set.Features), len(want))
	}
	for _, f := range set.Features {
		if f.Bucket != want[f.Name] {
			t.Errorf("%s has the bucket %d, want %d", f.Name, f.Bucket, want[f.Name])
		}
	}
}

func TestWindowIsNeverShort(t *testing.T) {
	f := Feature{Window: 60_000, Bucket: 1000}
	for asOf, want := range map[int64]int64{100_000: 40_000, 100_999: 40_000, 101_000: 41_000} {
		if got := f.WindowStart(asOf); got != want {
			t.Errorf("at %d the window starts at %d, want %d", asOf, got, want)
		}
	}
}
