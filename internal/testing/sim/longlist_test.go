package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
)

// newLongList has a list that is too long for a read to look for its members.
func newLongList(t *testing.T) (x *trickle, followers []*machine) {
	t.Helper()
	x = newTrickle(t)
	x.list = x.strangers(manyTombstones)
	for _, m := range x.machines {
		if m.node.Replica(0).Leader() != m.id {
			followers = append(followers, m)
		}
	}
	return x, followers
}

// store brings the list into the map, and reads the other device meanwhile and for some time after.
func (x *trickle) store(t *testing.T, after time.Duration) {
	t.Helper()
	for x.newestMap().Erased.Count < x.list.Len() {
		x.eraseABatchOf(x.list)
		x.keepReading(t, 100*time.Millisecond)
	}
	x.keepReading(t, after)
}

func (x *trickle) keepReading(t *testing.T, lasts time.Duration) {
	t.Helper()
	for end := x.Now() + lasts; x.Now() < end; x.Run(50 * time.Millisecond) {
		x.readOther(t)
	}
}

func TestALongListFlagsNoOtherKeyWhileReplicasSearchSlowly(t *testing.T) {
	t.Parallel()
	for slow := range 2 {
		x, followers := newLongList(t)
		for _, m := range followers {
			m.host.Hold(host.Batch)
		}
		x.store(t, 15*time.Second)
		followers[1-slow].host.Release(host.Batch)
		if x.run(t, 10*time.Second, 0); x.inEffect != x.list.Len() {
			t.Errorf("with one slow replica, %d of %d are in effect", x.inEffect, x.list.Len())
		}
		followers[slow].host.Release(host.Batch)
		x.end()
	}
}

func TestALongListFlagsNoOtherKeyOnANodeThatReturns(t *testing.T) {
	t.Parallel()
	x, followers := newLongList(t)
	away := followers[1]
	away.kill()
	x.store(t, 10*time.Second)
	away.start()
	x.holdSweeps(true)
	away.host.Delay(host.Batch, 5*time.Second)
	x.keepReading(t, 10*time.Second)
	away.host.Delay(host.Batch, 0)
	x.end()
}
