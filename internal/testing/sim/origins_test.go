package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
)

// tour has the cluster take each number of shards in turn.
func (w *world) tour(counts ...int) {
	for _, count := range counts {
		w.operator.fixShards(count)
		w.mustAwait("the start", func() bool { return w.newestMap().Features.Resharding() })
		w.mustAwait("the end", w.resharded)
	}
}

func (r *resharding) mustCountOnce() {
	r.t.Helper()
	if got := r.readCard(r.caller()); got.Status != answer.OK || got.Value != 1 {
		r.t.Errorf("the card reads %+v", got)
	}
}

func TestARetiringShardSendsNothingThatCameFromItsTaker(t *testing.T) {
	t.Parallel()
	for _, counts := range [][2]int{{1, 2}, {3, 4}, {2, 4}} {
		r := &resharding{world: calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: counts[0], Reshards: true}), t: t}
		r.importPlainEvents(200)
		r.Run(time.Second)
		rows := func() (all int) {
			for _, s := range r.layout.Shards {
				all += r.rowsOf(s.ID)
			}
			return all
		}
		before := rows()
		if r.tour(counts[1], counts[0]); rows() != before {
			t.Errorf("%d shards had %d rows, and have %d after a time as %d", counts[0], before, rows(), counts[1])
		}
	}
}

func TestRowsDoNotDoubleWhenKeysComeAndGo(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.finish()
	for _, count := range []int{1, 2, 1, 2, 1} {
		r.tour(count)
		r.mustCountOnce()
	}
	if rows := r.rowsOf(r.giver); rows != 1 {
		t.Errorf("after three returns, one event has %d rows", rows)
	}
}

// Keys go on to third shards, and come back by other ways. The ledger reads them all at the end.
func TestRuleOnlyAKeysLastGiverIsSparedItsRows(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Reshards: true})
	for _, count := range []int{2, 4, 3, 2, 4, 1, 3} {
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(2 * time.Second)
		w.tour(count)
	}
}

func TestRuleAShardThatHasLostItsDisksIsSentItsReturningKeysRows(t *testing.T) {
	r := beginResharding(t, 2, 4, false)
	for r.giver == 0 { // whose nodes have most of the control shard
		r.storeInNewGroup(false)
	}
	r.finish()
	r.ledger.forfeitFrom(0)
	if r.acceptLossOf(r.giver); r.newestMap().Features.LastReissue() != 0 {
		t.Fatal("the control shard was lost too")
	}
	r.operator.acceptLoss()
	r.mustCountOnce()
	r.tour(2)
	r.mustCountOnce()
}

// The shards may have gone through moves that the control shard has forgotten.
func TestRuleDefinitionsThatFollowLostMapsKnowNoOrigins(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.finish()
	if defs := r.newestMap().Features; defs.Routing.Origins == nil || defs.Reissued(r.Wall()).Routing.Origins != nil {
		t.Errorf("the origins were %v, and must be forgotten", defs.Routing.Origins)
	}
}

// No key has been on the taker before, so none of these rows has an older copy that matters.
func TestKnownBugARetiringShardsRowsAreSoughtAmongOtherKeysCopies(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, Reshards: true, RecomputeEvery: time.Second})
	w.importPlainEvents(200)
	w.Run(20 * time.Second) // the ids leave RAM
	w.tour(1)
	var broken error
	if sought := w.someReplica(0).Status().Counts.IDLookups; sought > 20 {
		broken = fmt.Errorf("the taker has sought %d ids on its disk", sought)
	}
	knownbug.Shows(t, "a taker reads the older copies of events that it has for other keys", broken, `has sought \d+ ids`)
}

func (w *world) importPlainEvents(count int) {
	events, _ := w.plainEvents(count)
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { imported = err == nil })
	w.mustAwait("the import", func() bool { return imported })
}
