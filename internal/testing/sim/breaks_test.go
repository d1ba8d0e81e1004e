package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// An acknowledged event, by its id.
type acknowledgements map[string]struct {
	at     int64
	shards []cluster.ShardID
}

// storeFor stores events one after another.
func (w *world) storeFor(span time.Duration, acked acknowledgements) {
	for end := w.Now() + span; w.Now() < end; w.Run(w.upTo(700 * time.Millisecond)) {
		r := w.traffic.record(w.callers[0])
		if r.Outcome == answer.Stored {
			known, id := acked[idOf(r)], idOf(r)
			if known.at == 0 {
				known.at, known.shards = w.Wall(), []cluster.ShardID{w.shardOf(r, 0), w.shardOf(r, 1)}
				acked[id] = known
			}
		}
	}
}

func idOf(r *request) string { return fmt.Sprint(r.group.number, "-", r.attempt.bit) }

// tailOf returns the ids in a shard's log, and the breaks that its tail carries.
func (w *world) tailOf(t *testing.T, id cluster.ShardID) (ids map[string]bool, breaks region.Breaks) {
	ids = map[string]bool{}
	must.Succeed(t, withView(w.someReplica(id), func(v inspect.View) error {
		breaks = must.Get(v.Tail(t.Context(), inspect.TailQuery{Entries: 1}, func([]byte) error { return nil })).Breaks
		return v.Rows(func(row *event.Row) error { ids[string(row.Event.ID())] = true; return nil })
	}))
	return ids, breaks
}

// returnOn cuts all power, and starts the machines on some disks. An operator accepts the risk of any shard that then waits.
func (w *world) returnOn(disks []*simfs.FS) {
	for i, m := range w.machines {
		m.cutPower()
		m.disk, m.debts = disks[i].Clone(), nil
	}
	w.ledger.forfeitFrom(0)
	w.Run(w.upTo(30 * time.Second))
	for _, m := range w.machines {
		m.start()
	}
	w.Run(5 * time.Second)
	stop := w.operator.keepAccepting()
	w.saboteur.settle()
	stop()
}

func (w *world) copyDisks() (disks []*simfs.FS) {
	for _, m := range w.machines {
		disks = append(disks, m.disk.Clone())
	}
	return disks
}

// Running machines are copied at any moments, all at once or one by one. Some of the disks may be lost as well.
func TestEveryEventThatAResumeLacksLiesInABreak(t *testing.T) {
	t.Parallel()
	for seed := range 3 * seedsOfAKind() {
		t.Run(fmt.Sprint(*first+seed), func(t *testing.T) {
			t.Parallel()
			w := settledWorldOf(t, Options{Seed: *first + seed, Seats: 3, Risks: true})
			acked, lost := acknowledgements{}, 0
			for range 3 {
				var disks []*simfs.FS
				apart := pick(w, 0, 0, time.Second)
				w.storeFor(w.upTo(25*time.Second), acked)
				for _, m := range w.machines {
					disks = append(disks, m.disk.Clone())
					w.storeFor(w.upTo(apart+1)-1, acked)
				}
				w.storeFor(time.Second+w.upTo(15*time.Second), acked)
				if w.chance(0.3) {
					disks[0], disks[1] = simfs.New(seed), simfs.New(seed)
				}
				w.returnOn(disks)
				lost += w.checkBreaks(t, acked)
				w.operator.acceptLoss()
			}
			if lost == 0 {
				t.Error("no event was lost")
			}
		})
	}
}

// checkBreaks counts the events that some shard lacks, and then forgets them.
func (w *world) checkBreaks(t *testing.T, acked acknowledgements) (lost int) {
	t.Helper()
	m := w.newestMap()
	for _, shard := range m.Shards {
		logged, breaks := w.tailOf(t, shard.ID)
		if breaks.Beyond(m.Coverage.Breaks) != nil {
			t.Fatalf("shard %d has the breaks %v, and the map %v", shard.ID, breaks, m.Coverage.Breaks)
		}
		for id, e := range acked {
			if logged[id] || !slices.Contains(e.shards, shard.ID) {
				continue
			}
			if (region.Breaks{{From: e.at, Until: e.at}}).Beyond(breaks) != nil {
				t.Fatalf("shard %d lacks an event from %d, and has the breaks %v", shard.ID, e.at, breaks)
			}
			lost++
			delete(acked, id)
		}
	}
	return lost
}

func TestOnlyAResumeWithoutWitnessesIsABreak(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1})
	restart := func(stops ...func(*machine)) region.Breaks {
		for i, m := range w.machines {
			stops[i](m)
		}
		w.startAndAwait(w.machines)
		w.saboteur.settle()
		return w.newestMap().Coverage.Breaks
	}
	kill, reboot := (*machine).kill, (*machine).cutPower
	if breaks := slices.Concat(restart(kill, kill, kill), restart(kill, kill, reboot)); len(breaks) > 0 {
		t.Fatalf("two witnesses vouch for the shard, and it has the breaks %v", breaks)
	}
	w.storeFor(time.Second, acknowledgements{})
	stored := w.Wall()
	w.Run(5 * time.Second)
	breaks := restart(kill, reboot, reboot)
	if len(breaks) != 1 || breaks[0].From < stored-time.Second.Milliseconds() || breaks[0].Until > w.Wall() {
		t.Fatalf("the last event is from %d, and the breaks are %v", stored, breaks)
	}
	w.traffic.mustRecord(t, w.callers[0]) // whose values are ok
}

func TestADemotionEndsOnlyOnceTheMapHasEveryBreak(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2})
	mend := w.network.hinderKind(hindrance{kind: changeRequestMessage})
	for _, m := range w.apart() {
		m.cutPower()
	}
	w.startAndAwait(w.machines)
	w.mustChangeMap(w.controlLeader(), func(next *cluster.Map) {
		demote := control.Demote{Basis: control.BasisOf(next)}
		next.Coverage = must.Get(demote.Apply(next, w.Wall())).Coverage
	})
	if w.Run(10 * time.Second); w.newestMap().Coverage.Stopped() {
		t.Fatalf("it has ended without a shard's break: %+v", w.newestMap().Coverage)
	}
	mend()
	w.mustAwait("the demotion", func() bool { return w.newestMap().Coverage.Stopped() })
	w.mustChangeMap(w.controlLeader(), func(next *cluster.Map) { next.Coverage.Standby = nil })
}

func TestAnyTimeBeforeAnUpgradeMayLieInABreak(t *testing.T) {
	t.Parallel()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Active: version.Second})
	w.returnOn(w.copyDisks())
	if _, breaks := w.tailOf(t, 0); len(breaks) > 0 || w.newestMap().Coverage.ListsBreaks {
		t.Fatalf("before the upgrade, the shard has the breaks %v, and the map %+v", breaks, w.newestMap().Coverage)
	}
	began := w.Wall()
	w.mustChangeMap(w.controlLeader(), func(next *cluster.Map) { next.Active = version.Third })
	w.Run(time.Second)
	if table := w.newestMap().Coverage; !table.HasBrokenSince(began) || table.HasBrokenSince(w.Wall()+region.ClocksAgree) {
		t.Errorf("the map has %+v", table)
	}
}
