package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

func TestLimitTwoReplicasThatDifferBothStopAnswering(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd, sound := w.machines[0], w.machines[1]
	w.machines[2].kill()
	id := odd.falsifyViews(t)
	sound.awaitDifferences(t, id, 1)
	for _, m := range []*machine{odd, sound} { // as if their logs took long to recount
		m.host.Hold(host.Batch)
	}
	w.Run(3 * time.Second)
	var broken error
	for range 20 { // so that both shards are asked
		for _, v := range w.traffic.record(w.callers[0]).featureValues() {
			if v.Status != answer.OK {
				broken = fmt.Errorf("a value is %+v", v)
			}
		}
	}
	for _, m := range []*machine{odd, sound} {
		m.host.Release(host.Batch)
	}
	w.Run(5 * time.Second)
	w.traffic.mustRecord(t, w.callers[0])
	knownbug.Limit(t, "two replicas that differ both stop answering", broken, "Status:unavailable .*Reason:catching_up")
}

func TestKnownBugAResumeAfterAnAcceptedRiskWaitsForACopyOfTheLog(t *testing.T) {
	t.Parallel()
	outage := func(lengthenings int) time.Duration {
		w := busyWorld(t, 3, 1)
		for range lengthenings {
			w.traffic.lengthenLog()
		}
		w.saboteur.loseDisks(w.machines[:2]...)
		w.network.hinderKind(hindrance{kind: raftMessage, delay: 100 * time.Millisecond})
		w.network.hinderKind(hindrance{kind: copyingMessage, delay: 100 * time.Millisecond})
		began := w.Now()
		w.operator.acceptRisk(t, w.machines...)
		w.mustAwait("the resume", w.machines[2].serves)
		w.network.hindered = nil
		return w.Now() - began
	}
	var broken error
	if short, long := outage(0), outage(2); long > 2*short {
		broken = fmt.Errorf("the intact replica serves after %v with a short log, and after %v with a longer one", short, long)
	}
	knownbug.Shows(t, "a resume after an accepted risk waits for a copy of the log", broken, "with a longer one")
}
