package counts_test

import (
	"testing"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

func TestACorrectionDoesNotHoldUpABusyKey(t *testing.T) {
	const others = 1500
	for name, c := range map[string]struct {
		before, during []auth // the recompute
		cards          int64
	}{
		"no copy names the member":    {nil, nil, others},
		"the member keeps its bucket": {[]auth{{id: 2, card: 1, time: start}}, []auth{{id: 3, card: 1, time: start}}, others + 1},
		"a copy names a moved member": {nil, []auth{{id: 3, card: 1, time: start}}, others + 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
			q := question{family: r.short()}
			r.record(append(c.before, auth{id: 1, card: 1, time: start}, auth{id: 1, card: 1, time: start - feature.Hour})...)
			r.expect(q, distinctBit, 1)

			r.host.Hold(host.Batch)
			done := false
			r.Recompute(func(error) { done = true })
			var during []auth
			for n := range others {
				during = append(during, auth{id: 10 + n, card: 10 + n, time: start})
			}
			r.record(append(during, c.during...)...)
			r.expect(q, distinctBit, others+1)
			r.host.Release(host.Batch)
			r.await("the recompute", func() bool { return done })

			if _, status := r.tryRead(q); status != counts.Ready {
				t.Errorf("the first read has the status %d", status)
			}
			r.expect(q, distinctBit, c.cards)
		})
	}
}
