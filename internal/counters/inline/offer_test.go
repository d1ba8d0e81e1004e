package inline

import (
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
		pool.Offer(setting, []Stored{{key, []byte{1}}}, 5, nil)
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
