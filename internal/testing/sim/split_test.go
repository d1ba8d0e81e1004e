package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

func TestReadsDoNotWaitForAShardWhoseReplicasHaveLostEachOther(t *testing.T) {
	w := busyWorld(t, 3, 1)
	c := w.callers[0]
	c.beside = 0
	w.awaitQuiet()
	written := w.traffic.record(c)
	w.machines[0].kill()
	heal := isolate(w.machines[1])
	w.Run(2 * time.Second)
	read := func() (r *request, took time.Duration) {
		w.traffic.read(c, written.group, written.keys, func(done *request) { r = done })
		w.RunUntil(func() bool { return r != nil }, recoverWithin)
		return r, w.Now() - r.began
	}
	read() // shows the coordinator the outage
	r, took := read()
	if v := r.Values.At(spend); took > time.Second || v.Status != answer.Stale || v.Reason != answer.NoMajority {
		t.Errorf("after %v of simulated time a read gave %+v", took, v)
	}
	heal()
}
