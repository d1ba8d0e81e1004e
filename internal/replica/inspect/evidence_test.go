package inspect

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/must"
)

// The earlier event arrived at another cluster an hour before the scored one arrived here.
func TestNoReplyIsStatedIfAnEarlierEventWasRestoredAfterIt(t *testing.T) {
	const at = 1_800_000_000_000
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {shop: label}, features: [{name: first, events: auth, by: shop, window: lifetime, first_seen: true}]}`)))
	f, key := defs.Features[0], new(event.Builder)
	key.SetLabel(0, "s")
	rowOf := func(id string, stamp event.Stamp) *event.Row {
		row := &event.Row{Flags: event.Home, Groups: 1}
		encoded := key.Append(nil, event.NewHasher(nil), event.Head{ID: id, Time: stamp.Arrived, Version: defs.Version})
		must.Succeed(t, row.Event.Decode(stamp.Append(encoded, stamp.Arrived)))
		return row
	}
	scored := rowOf("scored", event.Stamp{Arrived: at, Live: true})
	for _, id := range []string{"earlier", event.CarriedPrefix + event.Hash{Hi: 1}.String()} {
		for restoredAt, want := range map[int64]explain.Doubt{at - feature.Minute: "", at + feature.Minute: explain.Overlap} {
			s := pastSearch{asked: new(PastQuery), feature: f, key: f.Group.Key(&scored.Event), start: f.WindowStart(at), at: at}
			s.Evidence, s.step = new(explain.Evidence), func() error { return nil }
			must.Succeed(t, s.visit(1, at, scored))
			must.Succeed(t, s.visit(2, restoredAt, rowOf(id, event.Stamp{Arrived: at - feature.Hour})))
			report := must.Get(explain.At(f, event.Hash{}, at, at+feature.Hour, []explain.Past{s.Past}, explain.Page{Limit: 1}))
			if report.Scored.Doubt != want {
				t.Errorf("with %s restored %d ms later, got %+v", id, restoredAt-at, report.Scored)
			}
		}
	}
}
