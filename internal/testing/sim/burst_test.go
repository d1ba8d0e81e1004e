package sim

import (
	"testing"
	"time"
)

// A burst fills frames, entries, fetches and pushes, which the traffic of a seed is too thin for.
func TestABurstIsAnsweredThoughANodeFailsInTheMiddle(t *testing.T) {
	for _, shards := range []int{1, 2} {
		w := calmWorld(t, 3, shards)
		for _, strike := range []fault{kill, cutPower, isolate, hangDisk, lagWorkers} {
			victim := pick(w, w.machines...)
			w.callers[0].avoids = 1 << victim.id // so it has to fetch
			burst := func() {
				for range 100 {
					for range 8 {
						w.write(pick(w, w.callers...))
					}
					w.Run(w.upTo(200 * time.Microsecond))
				}
			}
			burst()
			undo := strike(victim)
			burst()
			w.Run(time.Second)
			undo()
			w.callers[0].avoids = 0
			w.awaitHealth("after a burst")
			w.Run(time.Second)
		}
	}
}
