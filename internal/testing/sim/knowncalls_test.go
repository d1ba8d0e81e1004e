package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
)

// Once a second the observer sends its map to the nodes that are down, and for 200 ms it then answers their calls without it.
func TestKnownBugAnAnswerWithoutAMapStandsForAnObserver(t *testing.T) {
	t.Parallel()
	var wrong error
	for late := time.Duration(0); late < time.Second; late += 100 * time.Millisecond {
		s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 4, Shards: 1, Active: version.First})
		s.rollBackPast(t, func(next *cluster.Map) { next.Active = version.Second })
		s.spare.start()
		s.Run(11*time.Second + late)
		s.network.hindered = nil
		s.startHolders()
		s.Run(4 * time.Second)
		s.readFrom(100*time.Millisecond, s.machines...)
		if s.Run(longestRequest); len(s.report.Broken) > 0 && strings.Contains(s.report.Broken[0], "too low") {
			wrong, s.report.Broken = errors.New(s.report.Broken[0]), nil
		}
		s.ledger.forfeitFrom(0)
		s.Ruin = true
	}
	knownbug.Shows(t, "older disks from before an upgrade pass a running observer", wrong)
}
