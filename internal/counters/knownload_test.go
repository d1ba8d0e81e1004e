package counters_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// A dead caller's write waits for its confirmation, while later ones are logged and streamed.
func TestKnownBugAWriteThatWaitsForTheLogFillsASmallBudget(t *testing.T) {
	t.Parallel()
	hasRoom := func(oneWaits bool) error {
		l := newSteadyLoad(t, 1<<20, 1<<30)
		if oneWaits {
			l.score(auth{id: -1, device: -1, time: l.now})
		}
		l.send(4 * steadyStretch)
		l.sim.Run(time.Second)
		if l.record(auth{id: -2, device: -2, time: l.now}); l.Full() {
			return fmt.Errorf("the runs lack two rows at most, and the budget is taken %.1f times", l.Fill())
		}
		return nil
	}
	must.Succeed(t, hasRoom(false))
	knownbug.Shows(t, "an unlogged write keeps the records of all later ones in RAM", hasRoom(true), "the budget is taken")
}

func TestKnownBugASlowStreamCompetesWithTheLogThoughItHasRoomToWait(t *testing.T) {
	t.Parallel()
	givesWay := func(stepTakes time.Duration) (broken error) {
		s := newStory(t, withoutOracle, func(r *replica) { r.memory = 16 << 20 })
		s.process.Delay(host.Stream, stepTakes)
		s.process.Delay(host.Pressing, stepTakes)
		paced := s.Folder.Paced
		s.Folder.Paced = func(p host.Priority) vfs.FS {
			if p == host.Urgent && !s.NearlyFull() {
				broken = errors.New("it wrote in the log's lane with a third of the budget free")
			}
			return paced(p)
		}
		const framesInBurst = 170 // which take two fifths of the budget
		for frame := range 2 * framesInBurst {
			copies := make([]auth, 100)
			for i := range copies {
				copies[i] = auth{id: frame*len(copies) + i, device: 1 + i, time: s.now}
			}
			s.record(copies...)
			if (frame+1)%framesInBurst == 0 {
				s.sync()
				s.sim.Run(500 * time.Millisecond)
			}
		}
		if s.sim.Run(3 * time.Second); s.Stats().Stream == 0 {
			t.Fatal("the stream took no step")
		}
		return broken
	}
	must.Succeed(t, givesWay(0))
	knownbug.Shows(t, "on a slow disk the stream crowds out the log", givesWay(time.Second), "in the log's lane")
}
