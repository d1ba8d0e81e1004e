package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/platform/host"
)

func TestANewShardSkimsWhatItCannotKeepUpWithAndThenAnswers(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 1, Memory: 1 << 20, Reshards: true})
	w.operator.fixShards(1)
	w.importPlainEvents(12000)
	takers := w.machines[3:]
	for _, m := range takers {
		m.host.Delay(host.Urgent, 40*time.Millisecond)
	}
	w.operator.fixShards(2)
	w.mustAwait("double writes", func() bool { return w.newestMap().Features.Routing.Step == routing.Copying })
	for _, m := range takers {
		m.host.Delay(host.Urgent, 0)
		if counts := m.node.Replica(1).Status().Counts; counts.Hits > counts.ColdKeys/2 {
			t.Errorf("the request path has touched %d of %d keys", counts.Hits, counts.ColdKeys)
		}
	}
	for c := newCaller(w); !w.resharded(); w.Run(50 * time.Millisecond) {
		if r := w.traffic.record(c); r.Outcome != answer.Stored {
			t.Fatalf("an event was %s", r.Outcome)
		}
	}
}
