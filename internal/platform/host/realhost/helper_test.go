package realhost

import (
	"sync"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// crowd has one round offer what it can of so many steps, and returns how many that was.
func crowd(front *Thread, count int, step host.Step) int {
	var tasks sync.WaitGroup
	offered := 0
	tasks.Add(count)
	front.After(0, func() {
		for range count {
			front.NewLastTask(func() {
				defer tasks.Done()
				if front.WantsHelp() {
					offered++
					front.Offer(&step)
				}
			}).Wake()
		}
	})
	tasks.Wait()
	return offered
}

func TestEveryOfferedStepRunsOnceThoughTheHelperIsStuck(t *testing.T) {
	fronts := must.Get(startFronts(2))
	defer fronts.Close()
	front, stuck, freed := fronts.threads[0], make(chan struct{}), make(chan struct{})
	defer close(freed)
	var ran atomic.Int64
	step := func(byHelper bool) {
		if byHelper {
			close(stuck)
			<-freed
		}
		<-stuck
		ran.Add(1)
	}
	if offered := crowd(front, crowdedRound-1, step); offered != 0 {
		t.Errorf("a usual round offered %d steps", offered)
	}
	offered := crowd(front, crowdedRound, step) + crowd(front, 2*mostOffers, step)
	crowd(front, 1, step)
	if offered != crowdedRound-keptTasks+mostOffers || ran.Load() != int64(offered-1) {
		t.Errorf("%d steps were offered, the helper has one, and %d ran", offered, ran.Load())
	}
}
