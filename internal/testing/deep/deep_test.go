package main

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/load/traffic"
)

func TestEveryCardHasAboutTallowmeresAuths(t *testing.T) {
	const cards = 100_000
	hasher, definitions := event.NewHasher([]byte("secret")), featurefile.Reference()
	b := &base{rules: record.NewRules(definitions, nil, hasher.Marker()), hasher: hasher, now: time.Now().UnixMilli()}
	must.Succeed(t, b.populate(t.Context(), traffic.WithCards(cards)))
	written := must.Get(b.write(t.Context(), newFolder(t.TempDir()), runs.Info{Through: baseThrough, Exact: true}))

	monthly := definitions.Feature("card_auths_30d")
	var editor record.Editor
	var found, auths int64
	scan := runs.Scan{Rules: b.rules, Horizon: b.now, Pace: func() error { return nil }}
	must.Succeed(t, written.EachRecord(&scan, runs.Keys, func(_ event.Hash, shape *record.Shape, sum []byte) error {
		if record.IsSingle(sum) {
			t.Fatal("a node that starts wouldn't load a single event")
		}
		if shape.Group == monthly.Group {
			var values record.Values
			editor.Read(&values, sum, shape, b.now, new(record.Edit))
			found, auths = found+1, auths+values.Numbers[monthly.Bit]
		}
		return nil
	}))
	// Tallowmere's average card has 128 a month. The busiest 300th of its cards has a third of those, and is thinned here.
	if found != cards || auths < 80*cards || auths > 128*cards {
		t.Errorf("%d cards have %d auths", found, auths)
	}
}
