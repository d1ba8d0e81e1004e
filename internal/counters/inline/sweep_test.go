package inline

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestTheSweepPassesOverLastingRecordsAndStillRemovesThemOnTime(t *testing.T) {
	const start, keys = 1_767_225_600_000, 5000
	rules := record.NewRules(must.Get(feature.New(
		[]feature.Field{{Name: "card", Type: feature.Key}},
		[]*feature.Feature{{Name: "n", Events: []string{"auth"}, By: []string{"card"}, Window: feature.Day, Bucket: feature.Hour}},
		feature.Day,
	)), nil, event.Marker{})
	rs := &residents{Setting: &Setting{Rules: rules, Horizon: start}}
	defer rs.table.release()
	s := sweeper{residents: rs, evicted: new(evictedKeys), room: 1 << 30, began: start}
	shape := rules.InSlot(0)
	for n := range uint64(keys) {
		key := event.Hash{Hi: n * 0x9e3779b97f4a7c15}
		rs.put(rs.table.find(key), key, rs.editor.Apply(nil, nil, shape, &record.Edit{Time: start, Features: 1}, start), asLoaded)
	}
	var now time.Duration
	sweepUntil := func(horizon int64) {
		for ; rs.Horizon < horizon; now += time.Second {
			rs.Horizon = start + now.Milliseconds()
			s.sweep(1, now)
		}
	}
	wantKeys := func(when string, all, spared int) {
		t.Helper()
		marked := 0
		for i := range rs.table.parts {
			for _, each := range rs.table.parts[i].slots {
				marked += int(each & lasting / lasting)
			}
		}
		if rs.table.keys != all || marked != spared {
			t.Errorf("%s there are %d keys, of which the sweep passes over %d", when, rs.table.keys, marked)
		}
	}
	wantKeys("at first", keys, keys)
	expiry := shape.Until(start)
	sweepUntil(expiry - lastingFor - feature.Minute)
	wantKeys("hours before their expiry", keys, keys)
	sweepUntil(expiry - feature.Second)
	if rs.table.keys != keys {
		t.Errorf("%d keys have gone early", keys-rs.table.keys)
	}
	sweepUntil(expiry + expiryRound.Milliseconds() + feature.Minute)
	wantKeys("a round after it", 0, 0)
}
