package counters_test

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// BenchmarkKinds counts an event in one feature and reads it back, on a key that has had some events at a steady pace.
func BenchmarkKinds(b *testing.B) {
	const chosenDay = "sum: n, description: chosen" // and the day before yesterday is read too
	for _, rule := range []string{
		chosenDay,
		"reply_to: e", "sum: n", "distinct: m", "max: n", "last_seen: true", "avg: n", "stddev: n",
		"max: n, exclude_current: true", "last_seen: true, exclude_current: true", "stddev: n, exclude_current: true", "sum: n, reset_on: {events: e}",
		"last: n", "last: n, exclude_current: true", "last: n, nth: 64", "same: m, of_last: 20, exclude_current: true",
	} {
		for _, key := range []struct {
			name, bucket string
			events, gap  int64
		}{
			{"quiet", "1h", 20, 12 * feature.Hour}, {"busy", "1h", 20_000, feature.Minute},
			{"hot", "1h", 200_000, 1}, {"fine", "1m", 50_000, 15 * feature.Second},
		} {
			file := fmt.Sprintf("fields: {k: key, m: key, n: integer}\nfeatures: [{name: f, events: e, by: k, window: 7d, bucket: %s, %s}]", key.bucket, rule)
			b.Run(rule+"/"+key.name, func(b *testing.B) {
				score := steadyKey(b, file, key.gap, rule == chosenDay)
				for range key.events {
					score()
				}
				for b.Loop() {
					score()
				}
			})
		}
	}
}

// steadyKey returns a function that scores a key's next event. One in 1,000 is a reset, if the feature has those.
func steadyKey(b *testing.B, file string, gap int64, chooses bool) func() {
	rules := record.NewRules(must.Get(featurefile.Parse("test", []byte(file))), nil, hasher.Marker())
	worker, c := inline.NewAlone(rules), record.Change{Shape: rules.Numbered(0), Key: event.Hash{Hi: 1}, Time: start}
	b.Cleanup(worker.Free)
	var n uint64
	var figures []byte
	var windows []wire.Window
	return func() {
		n++
		c.Time, c.Features, c.Operands[0].Hi = c.Time+gap, 1, n*37%5000
		c.ID = n * 0x9e3779b97f4a7c15
		if n%1000 == 0 {
			c.Features = c.Shape.Features()
		}
		if today := c.Time / feature.Day * feature.Day; chooses {
			windows = append(windows[:0], wire.Window{Span: feature.Span{From: today - 2*feature.Day, To: today - feature.Day}})
		}
		figures = worker.Score(figures[:0], &c, nil, c.Time, windows...)
	}
}
