package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
)

func TestACallCountsAsItsCallersWaitForAsLongAsItIsInFlight(t *testing.T) {
	for name, c := range map[string]struct{ begin, end func(*shard) }{
		"it is answered": {func(s *shard) { s.submit() }, (*shard).answerLatest},
		"it is sent again, times out and leaves a stand-in": {
			func(s *shard) { s.submit().Run(timeout + time.Millisecond) }, func(s *shard) { s.Run(time.Second) },
		},
		"it waits for room without a frame": {func(s *shard) {
			s.call.Timeout, s.declines = 5*time.Second, allOverloaded
			s.another()
			s.submit()
		}, func(s *shard) { s.Run(5 * time.Second) }},
		"the coordinator closes": {func(s *shard) { s.submit() }, func(s *shard) { s.coordinator.Close() }},
	} {
		s := newShard(t)
		s.call.Caller = 2
		waiting := func() (byCaller [4]int) {
			for caller := range byCaller {
				byCaller[caller] = s.coordinator.InFlight(caller, cluster.ShardID(0))
			}
			return byCaller
		}
		if c.begin(s); waiting() != [4]int{2: 1} {
			t.Errorf("%s: at first the callers have %v", name, waiting())
		}
		if c.end(s); waiting() != [4]int{} {
			t.Errorf("%s: in the end the callers have %v", name, waiting())
		}
	}
}
