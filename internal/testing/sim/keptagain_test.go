package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

func TestAHandBackLogsOnlyWhatTheShardLacks(t *testing.T) {
	t.Parallel()
	if had, added := handBackOneEvent(t, 1); len(added) != 1 {
		t.Errorf("%d rows were added to %d", len(added), len(had))
	}
}

// In doubt a row is logged. The shard can't tell it from another call's copy if only one of the logs has dropped the marks of
// its call. And its id files list only an id's first few copies, and two of those that are equal.
func TestAHandBackLogsARowAgainOnlyInDoubt(t *testing.T) {
	t.Parallel()
	for n := range *seeds {
		seed := *first + n
		had, added := handBackOneEvent(t, seed)
		lacked := 0
		for _, row := range added {
			copies := slices.DeleteFunc(slices.Clone(had), func(c loggedCopy) bool { return c.ID() != row.ID() })
			unmarked := row.sender == 0 || slices.ContainsFunc(copies, func(c loggedCopy) bool { return c.sender == 0 })
			equal := slices.DeleteFunc(slices.Clone(copies), func(c loggedCopy) bool { return c.content != row.content })
			unlisted := len(copies) > ids.FewCopies || slices.Index(equal, row) >= 2
			if len(copies) == 0 {
				lacked++
			} else if !unlisted && (!unmarked || slices.Contains(copies, row)) {
				t.Errorf("seed %d: %+v was added to %+v", seed, row, copies)
			}
		}
		if lacked != 1 {
			t.Errorf("seed %d: the shard lacked %d of the rows", seed, lacked)
		}
	}
}

type loggedCopy struct {
	event.CopyID
	sender  event.Sender
	content string
}

// handBackOneEvent has a shard lose one of a kept log's many events, which the final check requires.
func handBackOneEvent(t *testing.T, seed uint64) (had, added []loggedCopy) {
	w := settledWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1, Risks: true, LogFile: 1 << 30})
	survivor, emptied, absent := w.machines[0], w.machines[1], w.machines[2]
	survivor.kill()
	w.Run(3 * time.Second)
	w.saboteur.leap(0)
	w.traffic.mustRecord(t, w.callers[0])
	w.Run(time.Second)
	absent.kill()
	emptied.kill()
	survivor.start()
	w.operator.accept(survivor, emptied)
	before := survivor.loggedRows(t)
	absent.start()
	w.mustAwait("the keeping of its log", func() bool { return w.RunUntil(absent.keepsEvents, time.Second) })
	w.saboteur.settle()
	var all []loggedCopy
	must.Succeed(t, withView(survivor.node.Replica(0), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			all = append(all, loggedCopy{row.Event.Copy, row.Event.Sender, string(row.Event.Content())})
			return nil
		})
	}))
	return all[:before], all[before:]
}

func (m *machine) loggedRows(t *testing.T) (count int) {
	t.Helper()
	must.Succeed(t, withView(m.node.Replica(0), func(v inspect.View) error {
		return v.Rows(func(*event.Row) error { count++; return nil })
	}))
	return count
}

func TestAHandBackRestoresAnErasureThatOnlyItsLogHas(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 3 * event.PageTombstones} { // full pages are in a file of their own
		w := oneShard(t, 3)
		survivor, emptied, absent := w.machines[0], w.machines[1], w.machines[2]
		survivor.kill()
		w.Run(3 * time.Second)
		w.operator.mustErase(w.ledger.groups[0])
		strangers := w.strangers(more)
		w.operator.changeMap(func(next *cluster.Map) { next.SetTombstones(next.Tombstones.With(strangers)) })
		w.Run(2 * time.Second)
		erased := w.newestMap().Tombstones
		absent.kill()
		emptied.kill()
		survivor.start()
		w.operator.accept(survivor, emptied)
		if w.saboteur.settle(); erased.Len() <= more || !erased.Within(w.newestMap().Tombstones) {
			t.Errorf("the map has %d of %d tombstones", w.newestMap().Tombstones.Len(), erased.Len())
		}
	}
}

// The kept log has the tombstone, and has yet to be swept. The resumed cluster has neither that nor the card.
func TestAHandBackHeedsItsOwnLogsErasures(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true})
	w.gentle = false
	w.machines[2].kill()
	w.Run(3 * time.Second)
	x := newErasure(w)
	x.holdSweeps(true)
	x.erase()
	x.Run(2 * time.Second)
	x.expectSpends("after the erasure", 0, 63, 1)
	x.operator.resumeFrom(x.machines[2], x.machines[1])
	x.holdSweeps(false)
	x.bringAllBack()
	x.examiner.awaitHandBacks()
	if spent := x.figures()[0]; spent.Value != 0 {
		t.Errorf("the erased card has spent %+v", spent)
	}
}
