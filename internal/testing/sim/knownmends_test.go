package sim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugDamageThatAReplayMeetsCostsTheLog(t *testing.T) {
	t.Parallel()
	w, _ := packedWorld(t)
	m := w.machines[0]
	w.gentle = false
	defer kill(w.machines[2])()
	w.Run(3 * time.Second)
	m.damageLog(t)
	m.kill()
	must.Succeed(t, m.disk.RemoveAll(dataDir+"/shards/0/views"))
	m.start()
	var wrong error
	if !w.await(m.serves) {
		wrong = errors.New("the shard has no majority, though a peer has the damaged entry")
	}
	knownbug.Shows(t, "damage that a replay meets isn't mended", wrong)
}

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
