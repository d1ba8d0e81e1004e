package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// rowsOfANewShard returns how many it has logged after a growth in which each offer takes some time to arrive.
func rowsOfANewShard(t *testing.T, delay time.Duration) (rows int) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 1, Reshards: true})
	events, _ := w.plainEvents(200)
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { imported = err == nil })
	w.mustAwait("the import", func() bool { return imported })

	defer w.network.hinderKind(hindrance{kind: offerMessage, delay: delay})()
	w.operator.fixShards(2)
	w.mustAwait("the start", func() bool { return w.newestMap().Features.Resharding() })
	w.mustAwait("the end", w.resharded)

	taker := w.newestMap().Shards[1]
	must.Succeed(t, withView(w.machines[taker.Seats[0]-1].node.Replica(taker.ID), func(v inspect.View) error {
		return v.Rows(func(*event.Row) error {
			rows++
			return nil
		})
	}))
	return rows
}

func TestASlowMoveLogsEachRowOnce(t *testing.T) {
	t.Parallel()
	if prompt, slow := rowsOfANewShard(t, time.Millisecond), rowsOfANewShard(t, 3*time.Second); slow > prompt {
		t.Errorf("the taker logged %d rows, and %d with prompt offers", slow, prompt)
	}
}
