package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugALongListFlagsOtherKeysOnAReplicaThatSearchesSlowly(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	other, head := x.payment(x.bystander, 64)
	other.SetIdentifier(1, x.hash("another device"))
	x.traffic.exchange(other, head)
	for _, m := range x.machines {
		if m.node.Replica(0).Leader() != m.id {
			m.host.Hold(host.Batch)
			defer m.host.Release(host.Batch)
		}
	}
	var broken error
	for list := x.strangers(manyTombstones); broken == nil && x.Now() < time.Minute; x.Run(100 * time.Millisecond) {
		x.eraseABatchOf(list)
		if got := x.traffic.exchange(other, event.Head{})[featuresPerKey+members]; got.Status != answer.OK {
			broken = fmt.Errorf("the members of a device that isn't concerned are %+v", got)
		}
	}
	if x.Run(time.Second); x.someReplica(0).Erasures().Logged == 0 {
		t.Fatal("no tombstone was logged")
	}
	knownbug.Shows(t, "a leader logs a long list before a far slower peer has searched for it", broken, "Status:unavailable .*Reason:erasing")
}
