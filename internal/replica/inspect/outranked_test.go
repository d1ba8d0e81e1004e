package inspect

import (
	"testing"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestACorrectionIsNotOutrankedOnACounterThatItIsTooOldFor(t *testing.T) {
	const at = 1000 * feature.Day
	defs := must.Get(featurefile.Parse("features.yaml", []byte(`
fields: {device: key, amount: integer}
features: [{name: spend, events: [auth], by: [device], window: 24h, sum: amount}]`)))
	of := func(amount int64) (e event.Event) {
		var b event.Builder
		b.SetIdentifier(0, event.Hash{Hi: 1})
		b.SetInteger(1, amount)
		must.Succeed(t, e.Decode(b.Append(nil, event.NewHasher(nil), event.Head{ID: "a", Time: at, Version: defs.Version})))
		return e
	}
	for age, want := range map[int64]int{40 * feature.Hour: 1, 51 * feature.Hour: 0} {
		c := newContest(record.NewRules(defs, nil, event.Marker{}), at+age, []event.Event{of(200)})
		if c.meet(&event.Row{Groups: 1, Event: of(100)}); len(c.losers()) != want {
			t.Errorf("after %d hours, the losers are %v", age/feature.Hour, c.losers())
		}
	}
}
