package audit_test

import (
	"runtime"
	"testing"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// Garbage that grew with the records would fill the heap of a node that is putting off its collections.
func TestComparingResidentsMakesNoGarbageForEachRecord(t *testing.T) {
	const events = 40_000
	r, auths := newReplica(t, testDefs), make([]auth, events)
	for i := range auths {
		auths[i] = auth{id: i, card: i, device: i, time: now - 10*feature.Minute, amount: 1}
	}
	r.record(auths...)
	s := r.recompute()
	s.Memory = 4 << 20
	r.await(func(done func()) { r.Host.After(time.Minute, done) }) // for other work to end

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.await(func(done func()) {
		audit.Residents(r.Host, s, func(found audit.Result, err error) {
			if must.Succeed(t, err); found.Differences != 0 {
				t.Errorf("found %+v", found)
			}
			done()
		})
	})
	runtime.ReadMemStats(&after)
	records := s.Runs.Sizes().Records
	each := int64(after.TotalAlloc-before.TotalAlloc) / records
	if t.Logf("%d bytes for each of %d records", each, records); each > 32 {
		t.Fail()
	}
}
