package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/membership"
)

// These scenarios accept the loss of a change of features or an erasure that lives on somewhere else.

// fork returns a cluster with two or more groups of events on all its disks. In one of six nodes, three have a shard and no control seat.
func fork(t *testing.T, nodes int) *world {
	t.Helper()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: 2, Risks: true})
	w.gentle = false
	w.examiner.watchNumbers(map[string][]byte{})
	for settled := true; settled && len(w.ledger.groups) < 2; settled = w.saboteur.settle() {
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
	}
	return w
}

func (w *world) controlSeats() (machines []*machine) {
	for _, node := range w.layout.Control.Seats {
		machines = append(machines, w.machines[node-1])
	}
	return machines
}

// apart returns the machines that have no control seat.
func (w *world) apart() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(w.layout.Control.Seats, m.id) })
}

// rekey gives each feature a key that names its field so many times.
func (op *operator) rekey(times int) {
	op.roll(op.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By[:1], times) }))
}

// roll waits for the end of a change of features, and tells no caller of it.
func (op *operator) roll(wanted *feature.Set) {
	op.mustAwait("a change of features", func() bool {
		m := op.newestMap()
		if !m.LatestFeatures().Matches(wanted) {
			op.applyFeatures(wanted)
		}
		return m.Upcoming == nil && !m.Features.Backfilling && m.Features.Matches(wanted)
	})
}

// resumeFrom ends every process, and goes on from one disk and some empty ones.
func (op *operator) resumeFrom(survivor *machine, emptied ...*machine) {
	for _, m := range op.machines {
		m.kill()
	}
	survivor.start()
	op.accept(survivor, emptied...)
}

// accept empties some disks, and accepts the risk until the survivor serves all its shards, or waits only for shards that are down.
func (op *operator) accept(survivor *machine, emptied ...*machine) {
	op.saboteur.loseDisks(emptied...)
	for _, m := range op.machines {
		m.debts = nil
	}
	stop := op.keepAccepting()
	op.mustAwait("the resume", func() bool {
		return !slices.ContainsFunc(survivor.node.Status().Shards, func(s replica.Status) bool {
			return s.Phase != membership.Serving && (!strings.Contains(s.WaitingFor, "every other shard") || !op.someShardIsDown())
		})
	})
	stop()
	op.Run(time.Second)
}

func (w *world) someShardIsDown() bool {
	return slices.ContainsFunc(w.newestMap().Shards, func(s cluster.Shard) bool {
		return !slices.ContainsFunc(s.Seats, func(id cluster.NodeID) bool { return w.machines[id-1].up() })
	})
}

func (w *world) bringAllBack() {
	w.awaitHealth("after the return")
	w.Run(time.Second)
	w.operator.awaitRollout()
}

func (op *operator) mustErase(g *group) {
	op.eraseCards(g)
	op.Run(2 * time.Second)
	if !g.keepsErasure {
		op.broke("the cards of group %d weren't erased", g.number)
	}
}

func TestAnAbandonedMapDoesNotReturn(t *testing.T) {
	w := fork(t, 3)
	w.machines[2].kill()
	w.operator.rekey(2)
	w.operator.resumeFrom(w.machines[2], w.machines[1])
	w.operator.mustErase(w.ledger.groups[0])
	w.bringAllBack()
	if len(w.newestMap().Features.Features[0].By) != 1 {
		t.Error("the abandoned features are back")
	}
	w.operator.mustErase(w.ledger.groups[1])
	w.operator.awaitErasures()
}

func TestARunningClientLeavesAbandonedDefinitions(t *testing.T) {
	w := fork(t, 3)
	client := w.callers[0]
	w.machines[2].kill()
	w.operator.rekey(2)
	w.traffic.read(client, w.ledger.groups[0], [keyFields]int{}, nil)
	w.Run(time.Second)
	w.operator.resumeFrom(w.machines[2], w.machines[1])
	w.operator.rekey(3)
	w.operator.acceptLoss()
	w.traffic.mustRecord(t, client)
	if !client.layout.Features.Matches(w.newestMap().Features) {
		t.Error("the client has other features than the cluster")
	}
}

func TestAResumedShardHasItsBackfillRunAgain(t *testing.T) {
	w := fork(t, 6)
	group := w.apart()
	group[2].kill()
	w.operator.rekey(2)
	group[0].kill()
	group[1].kill()
	group[2].start()
	w.operator.accept(group[2], group[:2]...)
	w.bringAllBack()
}

// The shard's own replay is in the log that it resumes from, and the other shard's rows aren't.
func TestAResumedShardDoesNotTrustRowsThatWereSentToItsLostDisks(t *testing.T) {
	w := fork(t, 6)
	group, others := w.apart(), w.controlSeats()
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	var releases []func()
	for _, m := range others {
		releases = append(releases, w.network.hinderKind(hindrance{from: m, kind: offerMessage}))
	}
	w.Run(5 * time.Second)
	group[2].kill()
	for _, release := range releases {
		release()
	}
	w.operator.awaitRollout()
	group[0].kill()
	group[1].kill()
	group[2].start()
	w.operator.accept(group[2], group[:2]...)
	w.bringAllBack()
}

// Its nodes have only the map from before the change, so they would take events that miss the new features.
func TestAResumedShardServesOnlyOnceTheControlShardKnows(t *testing.T) {
	w := fork(t, 6)
	group := w.apart()
	group[2].kill()
	w.operator.rekey(2)
	for _, m := range w.machines {
		m.kill()
	}
	group[2].start()
	w.saboteur.loseDisks(group[:2]...)
	for _, m := range group {
		m.debts = nil
	}
	defer w.operator.keepAccepting()()
	w.traffic.sendTraffic(w.Now() + 5*time.Second)
	if w.RunUntil(group[2].node.Ready, 2*longestRequest) {
		t.Error("the shard serves under the old features")
	}
	w.bringAllBack()
}

func TestAShardThatReturnsWithAbandonedDefinitionsIsBackfilled(t *testing.T) {
	w := fork(t, 6)
	seats := w.controlSeats()
	seats[2].kill()
	w.operator.rekey(2)
	w.operator.resumeFrom(seats[2], seats[1])
	w.bringAllBack()
}

func TestAShardThatReturnsWithAnAbandonedErasureKeepsItAndTakesTheNext(t *testing.T) {
	w := fork(t, 6)
	seats := w.controlSeats()
	seats[2].kill()
	w.operator.mustErase(w.ledger.groups[0])
	w.operator.resumeFrom(seats[2], seats[1])
	w.operator.mustErase(w.ledger.groups[1])
	w.bringAllBack()
	w.operator.awaitErasures()
}

// Each resume starts from the same log, and the node of the first returns after the second. Before there are epochs, it rejoins.
func TestTwoResumesFromOneLogShareNoTerm(t *testing.T) {
	t.Parallel()
	for active, forks := range map[version.Cluster]bool{version.Second: false, version.Third: true} {
		w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, Risks: true, Active: active})
		w.examiner.watchNumbers(map[string][]byte{})
		first, second, spare := w.machines[0], w.machines[1], w.machines[2]
		w.operator.resumeFrom(first, spare)
		doomed := len(w.ledger.groups)
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.Run(longestRequest)
		w.ledger.forfeitFrom(doomed)
		w.operator.resumeFrom(second, spare)
		w.replaceCallers()
		w.traffic.sendTraffic(w.Now() + 5*time.Second)
		w.Run(longestRequest)
		first.start()
		if w.Run(5 * time.Second); w.ledger.hasMetFork() != forks {
			t.Errorf("under version %d, the two have forked: %t", active, !forks)
		}
		w.salvageAllForkedFrom(second)
		w.bringAllBack()
	}
}

// The abandoned definitions and the live ones each give the next field number to a field of their own,
// unless a node returns with a log to hand back, which declares the abandoned field first.
func TestAnAbandonedFieldIsNotTakenForALaterOne(t *testing.T) {
	for _, logReturns := range []bool{false, true} {
		t.Run(fmt.Sprint("a log returns: ", logReturns), func(t *testing.T) { declareAfterAnAbandonedField(t, logReturns) })
	}
}

func declareAfterAnAbandonedField(t *testing.T, logReturns bool) {
	w := fork(t, 6)
	seats, base := w.controlSeats(), w.newestMap().Features
	declare := func(name string) {
		wanted := w.operator.edited(func(*feature.Feature) {})
		wanted.Fields = append(slices.Clip(base.Fields), feature.Field{Name: name, Type: feature.Key})
		w.operator.roll(wanted)
	}
	seats[2].kill()
	declare("abandoned")
	began := w.Wall()
	for i := range 10 {
		b := new(event.Builder)
		b.SetIdentifier(0, w.hash("card", i))
		b.SetIdentifier(uint8(len(base.Fields)), w.hash("value"))
		w.traffic.exchange(b, event.Head{ID: fmt.Sprint(i), Time: w.Wall()})
	}
	w.Run(time.Second)
	if logReturns {
		w.operator.resumeFrom(seats[2], seats[1])
	} else {
		w.operator.resumeFrom(seats[2], seats[:2]...)
	}
	w.bringAllBack()
	declare("later")
	later, _ := w.newestMap().Features.FieldNumber("later")
	if !logReturns && int(later) != len(base.Fields) {
		t.Fatalf("the later field has the number %d, which the abandoned one didn't", later)
	}
	events := 0
	for _, m := range w.apart() {
		for _, s := range m.node.Status().Shards {
			_ = withView(m.node.Replica(s.Shard), func(v inspect.View) error { // after an error, no events are found
				return v.Rows(func(row *event.Row) error {
					if row.Event.Time >= began && row.Flags&event.Home != 0 {
						events++
					}
					if row.Event.Present().Has(later) {
						t.Errorf("event %s has a field that was declared after it", row.Event.ID())
					}
					return nil
				})
			})
		}
	}
	if events == 0 {
		t.Error("no event of the abandoned definitions is left")
	}
}
