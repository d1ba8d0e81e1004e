package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/testing/must"
)

// comparingWorld returns three nodes with some history in their batch views, whose replicas compare digests every few seconds.
func comparingWorld(t *testing.T) *world {
	t.Helper()
	w := busyWorld(t, 3, 2)
	for range 20 { // so that both shards have keys
		w.ledger.addGroup()
		w.traffic.sendTraffic(w.Now() + 200*time.Millisecond)
		w.Run(200 * time.Millisecond)
	}
	w.Run(3 * time.Second)
	must.Succeed(t, w.examiner.audit())
	for _, m := range w.machines {
		m.restartToCompareOften()
	}
	w.awaitHealth("after a restart")
	atEnd(t, func() { // the final audit allows no difference in the life of a process
		for _, m := range w.machines {
			kill(m)()
		}
	})
	return w
}

func (m *machine) restartToCompareOften() {
	for kill(m)(); m.config.RecomputeEvery > time.Second; {
		kill(m)()
	}
}

// falsifyViews gives a shard the unlabelled views of one with a shorter log, and what ties them to that, so that only a comparison can tell.
func (m *machine) falsifyViews(t *testing.T) cluster.ShardID {
	t.Helper()
	m.w.traffic.awaitEnd() // nothing guards them until the comparison
	var from, to cluster.ShardID = 0, 1
	if m.node.Replica(from).Status().Applied > m.node.Replica(to).Status().Applied {
		from, to = to, from
	}
	views := func(id cluster.ShardID) string { return fmt.Sprintf("%s/shards/%d/views", dataDir, id) }
	m.kill()
	must.Succeed(t, errors.Join(m.disk.RemoveAll(views(to)), m.disk.Rename(views(from), views(to)), m.disk.RemoveAll(views(to)+"/owner")))
	opening := func(id cluster.ShardID) string { return fmt.Sprintf("%s/shards/%d/log/opening", dataDir, id) }
	must.Succeed(t, m.disk.Rename(opening(from), opening(to)))
	m.restartToCompareOften()
	return to
}

func (m *machine) awaitDifferences(t *testing.T, id cluster.ShardID, count int64) {
	t.Helper()
	if !m.w.RunUntil(func() bool { return m.node.Replica(id).Status().Comparisons.Differences >= count }, time.Minute) {
		t.Fatal("no comparison found the difference")
	}
}

// readWithoutRepair checks the answers that a machine gives before any recount of its log can end.
func (m *machine) readWithoutRepair() {
	m.host.Hold(host.Batch)
	for range 10 {
		m.w.traffic.readAllSoon()
		m.w.Run(time.Second)
	}
	m.host.Release(host.Batch)
	m.w.Run(time.Second)
}

func TestAnOutvotedReplicaGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	for away := 1; away <= 2; away++ {
		odd := w.machines[0]
		odd.awaitDifferences(t, odd.falsifyViews(t), 1)
		w.machines[away].kill()
		odd.readWithoutRepair()
		w.machines[away].restartToCompareOften()
		w.awaitHealth("after the repair")
	}
}

func TestTwoReplicasThatDifferGiveNoWrongAnswer(t *testing.T) {
	w := comparingWorld(t)
	odd := w.machines[0]
	w.machines[2].kill()
	odd.awaitDifferences(t, odd.falsifyViews(t), 1)
	odd.readWithoutRepair()
	w.traffic.mustRecord(t, w.callers[0])
}

// awaitEnd waits for the open calls, and for the reads that follow up to a second after each.
func (tr *traffic) awaitEnd() {
	for range 2 {
		tr.mustAwait("the end of all calls", func() bool { return len(tr.open) == 0 })
		tr.Run(time.Second)
	}
}

// falsifyResidents has a machine count every event of shard 0 once more.
func (m *machine) falsifyResidents(t *testing.T) {
	t.Helper()
	m.w.traffic.awaitEnd()
	m.inventResidents(t)
}

func (m *machine) inventResidents(t *testing.T) {
	t.Helper()
	inspector, invented := m.node.Replica(0).Inspector(), []byte(nil)
	view := must.Get(inspector.Open(false))
	must.Succeed(t, inspector.Close(view, view.Rows(func(row *event.Row) error {
		encoded := bytes.Clone(row.Event.Bytes())
		encoded[0]++ // another id
		invented = event.AppendRow(invented, row.Flags, row.Groups, encoded)
		return nil
	})))
	inspector.Counters.CountBulk(inspector.Applied, invented, true) // the recompute takes them out of the runs, and only those
}

func TestAComparisonHasWrongResidentRecordsLoadedAgain(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd := w.machines[0]
	odd.falsifyResidents(t)
	odd.awaitDifferences(t, 0, 1)
	w.awaitHealth("after the repair")
	w.machines[1].kill()
	odd.readWithoutRepair()
}

func TestAnAuditHasWrongRunsMadeAgain(t *testing.T) {
	w := comparingWorld(t)
	odd := w.machines[0]
	id := odd.falsifyViews(t)
	for _, m := range w.machines { // so that no comparison comes first
		for kill(m)(); m.config.RecomputeEvery < time.Minute; {
			kill(m)()
		}
	}
	for _, wrong := range []bool{true, false} {
		w.awaitHealth("before the audit")
		if result := must.Get(w.examiner.auditReplica(odd.node.Replica(id), w.Wall())); result.Differences > 0 != wrong {
			t.Fatalf("the audit gave %+v", result)
		}
	}
	w.machines[1].kill()
	odd.readWithoutRepair()
}

func TestAnAuditHasWrongResidentRecordsLoadedAgain(t *testing.T) {
	w := busyWorld(t, 3, 1)
	odd := w.machines[0].node.Replica(0)
	w.machines[0].falsifyResidents(t)
	w.Run(time.Second)
	for _, wrong := range []bool{true, false} {
		if result := must.Get(w.examiner.auditReplica(odd, w.Wall())); result.Differences > 0 != wrong {
			t.Fatalf("the audit gave %+v", result)
		}
		w.awaitHealth("after the audit")
	}
	w.machines[1].kill()
	w.machines[0].readWithoutRepair()
}

func TestAReplicaWithWrongResidentRecordsStoresUntilItCanBeSpared(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd := w.machines[0]
	bringBack := kill(w.machines[1])
	odd.falsifyResidents(t)
	odd.awaitDifferences(t, 0, 1)
	w.traffic.readAllSoon() // which the ledger checks
	if w.RunUntil(func() bool { return !odd.serves() }, 3*time.Second) {
		t.Error("it has left the shard without a majority")
	}
	w.traffic.mustRecord(t, newCaller(w))
	bringBack()
	w.awaitHealth("after the repair")
	w.machines[2].kill()
	odd.readWithoutRepair()
}

func TestAReplicaWhoseLogIsTheOddOneOutCopiesTheOthers(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd := w.machines[0]
	w.Run(time.Second) // for the whole log to be committed
	odd.kill()
	log, err := odd.w.openLog(odd.disk, dataDir+"/shards/0/log")
	must.Succeed(t, err)
	before, err := log.Roll()
	must.Succeed(t, err)
	approveAll := func(e shardlog.Entry) []byte { return bytes.ReplaceAll(e.Data, []byte("declined"), []byte("approved")) }
	for rewriting, done := (&shardlog.Rewriting{Before: before, Edit: approveAll}), false; !done; {
		done = must.Get(log.Archive.Rewrite(rewriting, func() {}))
	}
	must.Succeed(t, errors.Join(log.Close(), odd.disk.RemoveAll(dataDir+"/shards/0/views")))
	odd.restartToCompareOften()
	odd.awaitDifferences(t, 0, 2)
	w.Run(time.Second)
	w.awaitHealth("after the repair") // the final audit compares the replicas
}
