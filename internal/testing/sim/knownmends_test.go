package sim

import (
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/must"
)

func TestAReplicaThatHasMendedItsLogStillRebuildsItsRuns(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	holders := w.withOldDamage(t, 2)
	w.gentle = false
	bringBack := kill(holders[2])
	w.Run(3 * time.Second)
	for _, m := range holders[:2] {
		m.findDamage(t)
	}
	w.Run(5 * time.Second)
	for _, m := range holders[:2] {
		must.Succeed(t, m.readLog())
		m.failReads(t, ".run", syscall.EIO)
	}
	for range 20 {
		w.traffic.readAllSoon()
		w.Run(time.Second)
	}
	if v := w.traffic.record(w.callers[0]).Values.At(spend); v.Status != answer.OK {
		t.Errorf("a spend is %+v", v)
	}
	bringBack()
}
