package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugTheSearchForTheHighestValuesNeverBeginsWhileErasuresKeepComing(t *testing.T) {
	t.Parallel()
	x := newSteadyErasure(t, 16<<20)
	inspector := x.someReplica(0).Inspector()
	var broken error
	opens := func() bool {
		view, err := inspector.OpenWithTail()
		if broken = err; err == nil {
			must.Succeed(t, inspector.Close(view, nil))
		}
		return err == nil
	}
	end := x.Now() + 30*time.Second
	x.until(func() bool { return opens() || x.Now() > end })
	knownbug.Shows(t, "A steady stream of erasures can hold up other work", broken, "an erasure is under way")
	if x.end(); !x.RunUntil(opens, time.Minute) {
		t.Errorf("even after the erasures, %v", broken)
	}
}

func TestKnownBugALongListFlagsOtherKeysIfTheReplicasThatHaveSearchedAreSlower(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(slower bool) (broken error) {
		x, followers := newLongList(t)
		unsearched := followers[1]
		unsearched.host.Hold(host.Batch)
		x.store(t, 15*time.Second)
		for _, m := range x.machines {
			if slower && m != unsearched {
				m.host.SetWorkerLag(20 * time.Millisecond)
			}
		}
		for end := x.Now() + time.Second; x.Now() < end && broken == nil; x.Run(50 * time.Millisecond) {
			if got := x.traffic.exchange(x.other, event.Head{})[featuresPerKey+members]; got.Status != answer.OK {
				broken = fmt.Errorf("another device's members are %+v", got)
			}
		}
		unsearched.host.Release(host.Batch)
		x.end()
		return broken
	})
	knownbug.Shows(t, "A long list of erasures can delay other keys", broken, "Reason:erasing")
}
