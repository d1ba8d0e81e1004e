package inline

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/simhost"
)

func TestAnOfferPassesOverKeysThatMayHaveChanged(t *testing.T) {
	sim, setting := simhost.New(1), &Setting{Rules: new(record.Rules), Memory: 1 << 20}
	pool := NewWorkerPool(sim.NewHost(), setting, func(err error) { t.Error(err) })
	w, untouched, resident, evicted, loading := pool.workers[0].shares[keptShare], event.Hash{Lo: 1}, event.Hash{Lo: 2}, event.Hash{Lo: 3}, event.Hash{Lo: 4}
	w.put(w.table.find(resident), resident, []byte{2}, 0)
	w.evicted.add(evicted, 6, 0)
	w.cold.loading[loading] = nil
	offer := func(key event.Hash) (taken bool) {
		var one Shipment
		one.Begin(setting, len(pool.workers), 1)
		_ = one.AddKey(key, nil, []byte{1})
		pool.Offer(setting, &one, one.Longest(), 5, nil)
		sim.Run(time.Second)
		found := w.table.find(key).entry.record()
		return found != nil && found[0] == 1
	}
	for _, key := range []event.Hash{untouched, resident, evicted, loading} {
		if offer(key) != (key == untouched) {
			t.Errorf("%v is taken: %v", key, key != untouched)
		}
	}
	w.evicted.forgottenThrough = 6
	if offer(event.Hash{Lo: 5}) {
		t.Error("a key is taken whose eviction may have been forgotten")
	}
}

func TestAShipmentArrivesWholeInStepsOfAnySize(t *testing.T) {
	const keys = 4000
	sim, setting := simhost.New(1), &Setting{Rules: new(record.Rules), Memory: 1 << 30, Seat: Seat{Number: 1, Of: 3}}
	pool := NewWorkerPool(sim.NewHost(), setting, func(err error) { t.Error(err) })
	random := rand.New(rand.NewPCG(1, 1))
	var shipment Shipment
	sent := map[event.Hash][]byte{}
	for part, step := range []int{1, 1000, 1 << 20} {
		shipment.Begin(setting, len(pool.workers), 1<<(partBits+2)) // so its parts are made large at once
		for range keys {
			key := event.Hash{Hi: uint64(part)<<(64-partBits) | random.Uint64()>>partBits, Lo: random.Uint32()}
			sent[key] = bytes.Repeat([]byte{byte(1 + random.IntN(100))}, 1+random.IntN(100))
			_ = shipment.AddKey(key, nil, sent[key])
		}
		for upTo := step; upTo < shipment.Longest()+step; upTo += step {
			pool.Offer(setting, &shipment, upTo, 0, nil)
		}
		sim.Run(time.Minute)
	}
	for key, want := range sent {
		share, _ := setting.shareOf(key, len(pool.workers))
		if got := pool.workers[share/sharesPerWorker].shares[share%sharesPerWorker].table.find(key).record(); !bytes.HasPrefix(got, want) {
			t.Fatalf("%v has %v, want %v", key, got, want)
		}
	}
}
