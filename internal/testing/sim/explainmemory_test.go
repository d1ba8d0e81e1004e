package sim

import (
	"fmt"
	"testing"
	"unsafe"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/explain"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugAnExplanationKeepsToItsNodesMemory(t *testing.T) {
	t.Parallel()
	const memory = 32 << 20 // the counters' share of 128 MiB
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: memory})
	events, _ := w.plainEvents(1)
	var key event.Event
	must.Succeed(t, key.Decode(events[0]))
	figure, _ := w.operator.explainOn(w.someReplica(0), w.layout.Features.Features[0], key)
	var broken error
	if most := figure.MostCopies * int(unsafe.Sizeof(explain.Copy{})); most > memory {
		broken = fmt.Errorf("its list of copies alone may take %d MiB", most>>20)
	}
	knownbug.Shows(t, "the limit of an explanation ignores the node's memory", broken)
}
