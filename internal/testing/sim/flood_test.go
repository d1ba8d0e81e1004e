package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugReplicasThatOneCallerHasFilledDeclineEveryCallersWrites(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 512 << 10})
	w.gentle = false
	for _, m := range w.machines {
		m.host.Hold(host.Stream)
		defer m.host.Release(host.Stream)
	}
	events, _ := w.plainEvents(4000)
	for some := range slices.Chunk(events, 100) {
		w.abandon(some, 0)
		w.Run(100 * time.Millisecond)
	}
	var outcome answer.Outcome
	w.traffic.plainCall(w.callers[0], 0, true, func(c *coordinator.Call) { outcome = c.Outcome })
	w.Run(2 * time.Second)
	var broken error
	switch outcome {
	case answer.Refused:
		broken = fmt.Errorf("another caller's only event was %s", outcome)
	case answer.Stored:
	default:
		t.Fatalf("the event ended as %q", outcome)
	}
	knownbug.Shows(t, "replicas decline all callers' writes alike", broken)
}
