package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

const firstLog = dataDir + "/shards/0/log"

// moveAway has a node give up its replica of the only shard, and returns the seat.
func (w *world) moveAway(former *machine) (seat int) {
	seats := w.newestMap().Shard(0).Seats
	spare := slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(seats, m.id) })
	seat = slices.Index(seats, former.id)
	w.operator.moveSeat(0, seat, w.machines[spare].id)
	w.mustAwait("the move", func() bool { return former.node.Replica(0) == nil })
	return seat
}

func TestAnErasureWaitsUntilAMovedReplicaIsDeleted(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 4, 1)
	x, former := newErasure(w), w.machines[w.layout.Shards[0].Seats[0]-1]
	must.Succeed(t, former.disk.FailReads(firstLog, syscall.EIO))
	w.moveAway(former)
	x.erase()
	w.Run(10 * time.Second)
	if status := former.node.Status(); status.WALErasures != 1 || status.ErasuresOffDisk() != 0 {
		t.Errorf("the erasure has left the write-ahead log %d times, and the disk %d times", status.WALErasures, status.ErasuresOffDisk())
	}
	must.Succeed(t, former.disk.FailReads(firstLog, nil))
	x.awaitOffDisk()
	x.expectGone("once the disk is well")
}

func TestAnErasureWaitsForADeletionThatIsUnderWay(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 4, 1)
	x, former := newErasure(w), w.machines[w.layout.Shards[0].Seats[0]-1]
	former.config.LongJob.Held = true // it sweeps nothing
	x.erase()
	w.mustAwait("the purge", func() bool { return former.node.Status().WALErasures == 1 })
	w.moveAway(former)
	former.host.Hold(host.Stream)
	if status := former.node.Status(); len(former.disk.Files(firstLog)) == 0 || status.ErasuresOffDisk() != 0 {
		t.Errorf("%d erasures are off a disk that has %v", status.ErasuresOffDisk(), former.disk.Files(firstLog))
	}
	former.host.Release(host.Stream)
	former.config.LongJob.Held = false
	x.awaitOffDisk()
	x.expectGone("after the deletion")
}

func TestAReplicaThatCouldNotBeDeletedIsLeftAloneOnceItsShardIsBack(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 4, 1)
	x, former := newErasure(w), w.machines[w.layout.Shards[0].Seats[0]-1]
	must.Succeed(t, former.disk.FailReads(firstLog, syscall.EIO))
	seat := w.moveAway(former)
	w.awaitHealth("after the move")
	w.operator.moveSeat(0, seat, former.id)
	w.mustAwait("a new replica", func() bool { return former.node.Replica(0) != nil })
	must.Succeed(t, former.disk.FailReads(firstLog, nil))
	for range 100 {
		w.Run(50 * time.Millisecond)
		if len(former.disk.Files(firstLog)) == 0 {
			t.Fatal("the new replica's log was deleted")
		}
	}
	x.erase()
	x.awaitOffDisk()
	x.expectGone("after the sweep")
}
