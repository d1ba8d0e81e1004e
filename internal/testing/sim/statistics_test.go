package sim

import (
	"fmt"
	"math"
	"math/bits"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// Each id's amount is a power of two, so the sum tells which events a reply has, and the other values must be of just those.
func TestStatisticsLeaveOutTheScoredEventThroughFaults(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const cards, idsPerCard = 10, 20
	for seed := range uint64(4) {
		w := newWorld(told(Options{Seed: seed, Seats: 3, Shards: 2}), must.Get(featurefile.Parse("test", []byte(`
fields: {card: key, amount: integer}
features:
  - {name: sum, events: auth, by: card, window: 1h, exclude_current: true, sum: amount}
  - {name: min, events: auth, by: card, window: 1h, exclude_current: true, min: amount}
  - {name: avg, events: auth, by: card, window: month, timezone: America/Lima, exclude_current: true, avg: amount}
  - {name: stddev, events: auth, by: card, window: 1h, exclude_current: true, stddev: amount}`))))
		w.awaitHealth("starting")
		var sent, stored [cards]int64
		exact := 0
		send := func() {
			card, own := w.rng.IntN(cards), int64(1)<<w.rng.IntN(idsPerCard)
			var b event.Builder
			b.SetIdentifier(0, w.hash(card))
			b.SetInteger(1, own)
			c, before := pick(w, w.callers...), stored[card]&^own
			call := &coordinator.Call{Map: c.layout, Write: true, Timeout: time.Second, Strict: w.chance(0.2)}
			call.Event = b.Append(nil, w.hasher, event.Head{ID: fmt.Sprint(card, "-", own), Time: w.Wall() - w.rng.Int64N(2000), Version: c.layout.Features.Version})
			call.Done = func() {
				if call.Outcome == answer.Stored {
					stored[card] |= own
				}
				sum := call.Values.At(0)
				if sum.Status == answer.OK && before&^sum.Value != 0 || sum.Value&^sent[card] != 0 || sum.Value&own != 0 || !describe(&call.Values, sum.Value) {
					t.Errorf("seed %d: %#x, after %#x, got %+v", seed, own, before, call.Values.All())
				} else if sum.Status == answer.OK {
					exact++
				}
			}
			sent[card] |= own
			c.coordinator.Submit(call)
		}
		for range 500 {
			w.After(w.upTo(faultsFor), send)
		}
		for end := w.Now() + faultsFor; w.Now() < end; w.Run(2 * time.Second) {
			w.After(w.upTo(time.Second), w.saboteur.someFault()(pick(w, w.machines...)))
		}
		if exact == 0 || len(w.report.Broken) > 0 {
			t.Errorf("seed %d: %d exact replies, and %v", seed, exact, w.report.Broken)
		}
	}
}

// describe reports whether the values after the first are those of the amounts whose bits are in a sum.
func describe(values *answer.Values, sum int64) bool {
	count, squares := float64(bits.OnesCount64(uint64(sum))), 0.0
	for m := sum; m != 0; m &= m - 1 {
		squares += float64(m&-m) * float64(m&-m)
	}
	for i, want := range []float64{float64(sum & -sum), float64(sum) / count, math.Sqrt(count*squares-float64(sum*sum)) / count} {
		if v := values.At(1 + i); v.Status != answer.Unavailable && (v.Empty != (sum == 0) || sum != 0 && float64(v.Value) != math.Round(want)) {
			return false
		}
	}
	return true
}
