package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// The filters pass what the usual ones do, so the ledger checks the backfilled values, and a quote's like a read's.
func TestRangesNotAndReplyToHoldThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Shards: 3})
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(time.Second)
		w.gentle = false
		w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) {
			if len(f.Where) > 0 {
				f.Where[0] = feature.Filter{Field: "outcome", Values: []string{"approved"}, Not: true}
			}
			f.Where = append(f.Where, feature.Filter{Field: "amount", Within: &feature.Range{Least: 1, Most: 1 << groupSize}})
			f.ReplyTo = []string{"quote"}
		}))
		w.mustAwait("the change", func() bool { return w.newestMap().Features.Version > 1 })
		w.operator.awaitRollout()
		exact, changed := 0, w.newestMap()
		for i := range 200 {
			w.After(w.upTo(faultsFor), func() { w.traffic.quote(changed, fmt.Sprint("quote-", i), &exact) })
		}
		w.saboteur.runFaults()
		if exact == 0 {
			t.Errorf("with seed %d, no quote got an exact value over zero", seed)
		}
	}
}

// quote sends an event that has all that the features count, but for its type.
func (tr *traffic) quote(m *cluster.Map, id string, exact *int) {
	c, b := pick(tr, tr.callers...), new(event.Builder)
	r := &request{group: tr.ledger.someGroup(), keys: [keyFields]int{tr.rng.IntN(keysPerField), tr.rng.IntN(keysPerField)}}
	r.Map, r.began, r.misdated, r.Write, r.Timeout = m, tr.Now(), c.setClock() != tr.Wall(), true, time.Second
	b.SetIdentifier(memberField, tr.hash(id))
	b.SetInteger(amountField, 1<<groupSize)
	b.SetLabel(outcomeField, "declined")
	tr.setKeys(r, b)
	tr.encode(r, b, event.Head{ID: id, Type: 1, Time: tr.Wall()})
	r.Done = func() {
		for i, v := range r.featureValues() {
			tr.ledger.checkValue(r, i/featuresPerKey, i%featuresPerKey, v)
			if v.Status == answer.OK && v.Value > 0 {
				*exact++
			}
		}
	}
	c.coordinator.Submit(&r.Call)
}
