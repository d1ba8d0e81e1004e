package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// These show that what a cluster does to recover doesn't add to its load.

// plainEvents encodes events that the ledger knows nothing of, and counts the rows that they have on all shards.
func (w *world) plainEvents(count int) (events [][]byte, rows int64) {
	for n := range count {
		b := new(event.Builder)
		for field := range uint8(keyFields) {
			b.SetIdentifier(field, w.traffic.hash("bulk", field, n))
		}
		encoded := b.Append(nil, w.traffic.hasher, event.Head{ID: fmt.Sprint("bulk", n), Time: w.Wall(), Version: w.layout.Features.Version})
		var e event.Event
		_ = e.Decode(encoded) // it was just made
		events, rows = append(events, encoded), rows+int64(len(w.layout.Split(nil, &e)))
	}
	return events, rows
}

// abandon has a caller die as soon as it has sent some events, so that it confirms none.
func (w *world) abandon(events [][]byte, avoids uint64) {
	c := newCaller(w)
	c.beside, c.avoids = 0, avoids
	for _, encoded := range events {
		c.coordinator.Submit(&coordinator.Call{Map: c.layout, Event: encoded, Write: true, Timeout: time.Second, Done: func() {}})
	}
	c.coordinator.Flush()
	c.host.Kill()
}

// loggedRows counts those of all shards, once nothing is on its way.
func (w *world) loggedRows(t *testing.T) (rows int64) {
	t.Helper()
	w.Run(time.Second)
	w.awaitQuiet()
	must.Succeed(t, w.examiner.audit())
	for id, shard := range w.layout.Shards {
		rows += w.machines[shard.Seats[0]-1].node.Replica(cluster.ShardID(id)).Status().Counts.RecomputedCopies
	}
	return rows
}

// Late offers find the events in the runs alone, and the network brings each offer several times.
func TestAShardLogsNoDeliveryOfAnEventThatItHas(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{time.Millisecond, 90 * time.Second} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 16 << 20})
		mend := w.network.hinderKind(hindrance{kind: offerMessage, delay: late})
		events, rows := w.plainEvents(300)
		w.abandon(events, 0)
		w.Run(late + 10*time.Second)
		if mend(); w.loggedRows(t) != rows {
			t.Errorf("with offers %v late, %d rows were logged for %d", late, w.loggedRows(t), rows)
		}
	}
}

func TestAChangeOfFeaturesDoesNotHaveWaitingDeliveriesLoggedAgain(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{5 * time.Second, 90 * time.Second} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 16 << 20})
		mend := w.network.hinderKind(hindrance{kind: offerMessage, delay: late})
		events, rows := w.plainEvents(300)
		w.abandon(events, 0)
		same := w.operator.edited(func(*feature.Feature) {})
		added := &feature.Feature{Name: "of_no_event", Events: []string{"unused"}, By: []string{"member"}, Window: feature.Hour, Bucket: feature.Minute}
		wanted, err := feature.New(same.Fields, append(w.operator.edited(func(*feature.Feature) {}).Features, added), feature.DefaultIDMemory)
		must.Succeed(t, err)
		w.operator.applyFeatures(wanted)
		w.Run(late + 10*time.Second)
		if mend(); w.loggedRows(t) != rows {
			t.Errorf("with offers %v late, %d rows were logged for %d", late, w.loggedRows(t), rows)
		}
		w.operator.awaitRollout()
		w.operator.applyFeatures(same) // which are all that the ledger knows
		w.Run(5 * time.Second)
	}
}

func TestABackfillLogsAnUnconfirmedEventOnce(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 16 << 20})
	events, rows := w.plainEvents(300)
	w.abandon(events, 0)
	w.Run(5 * time.Second)
	changed := false
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) {
		if !changed && f.Of == "" && len(f.Where) == 0 {
			f.By, changed = slices.Repeat(f.By, 2), true
		}
	}))
	w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
	w.operator.awaitRollout()
	if added := w.loggedRows(t) - rows; added != int64(len(events)) {
		t.Errorf("it logged %d rows for %d events", added, len(events))
	}
}

func TestDeliveriesLeaveRoomForLiveWrites(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Memory: 512 << 10})
	w.gentle = false
	var missed uint64
	for _, id := range w.layout.Shard(1).Seats {
		if missed |= 1 << id; slices.Contains(w.layout.Shard(0).Seats, id) {
			t.Fatal("the shards share a node")
		}
		w.machines[id-1].host.Hold(host.Stream)
	}
	events, _ := w.plainEvents(4000)
	for some := range slices.Chunk(events, 100) {
		w.abandon(some, missed)
		w.Run(200 * time.Millisecond)
	}
	w.Run(5 * time.Second)
	outcomes := map[answer.Outcome]int{}
	for n := range 20 {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
	}
	if w.Run(time.Second); outcomes[answer.Stored] != 20 {
		t.Errorf("live writes ended as %v", outcomes)
	}
	for _, id := range w.layout.Shard(1).Seats {
		w.machines[id-1].host.Release(host.Stream)
	}
}

// With so little memory the import is hundreds of offers, which take minutes in all.
func TestASlowImportEndsAndIsLoggedOnce(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 32 << 10})
	w.gentle = false
	for _, m := range w.machines {
		m.host.Delay(host.Stream, 500*time.Millisecond)
	}
	events, rows := w.plainEvents(1500)
	var outcome []error
	importer := w.machines[0]
	importer.host.After(0, func() { importer.node.StartImport(events, func(err error) { outcome = append(outcome, err) }) })
	if !w.RunUntil(func() bool { return outcome != nil }, 10*time.Minute) || outcome[0] != nil {
		t.Fatalf("the import ended with %v", outcome)
	}
	for _, m := range w.machines {
		m.host.Delay(host.Stream, 0)
	}
	if logged := w.loggedRows(t); logged != rows {
		t.Errorf("%d rows were logged for %d, by %v", logged, rows, w.Now())
	}
}

// In this run replicas of about 16 KB take the offers of a backfill more slowly than those are repeated.
func TestABackfillWhoseOffersWaitLongEnds(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for _, keepsAll := range []bool{false, true} {
		runSeed(t, 93000010, Options{Seats: 5, Cramped: true, Moves: true, Features: true, KeepsAllKeys: keepsAll})
	}
}

func TestAStreamThatRequestsStarveCatchesUpAtTheirPriority(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Memory: 1 << 20})
	w.gentle = false
	for _, m := range w.machines {
		m.host.Delay(host.Stream, time.Second)
		defer m.host.Delay(host.Stream, 0)
	}
	const events = 8000
	stored := 0
	for n := range events {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) {
			if c.Outcome == answer.Stored {
				stored++
			}
		})
		w.Run(time.Millisecond)
	}
	if w.Run(time.Second); stored < events*9/10 {
		t.Errorf("%d of %d events were stored", stored, events)
	}
}

func TestAnEventThatIsStoredAfterItsTimeoutNeedsNoDelivery(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 16 << 20})
	defer w.network.hinderKind(hindrance{kind: offerMessage})()
	events, _ := w.plainEvents(50)
	c, late := w.callers[0], 0
	for _, encoded := range events {
		call := &coordinator.Call{Map: c.layout, Event: encoded, Write: true, Timeout: 150 * time.Microsecond}
		call.Done = func() {
			if call.Outcome == answer.Unknown {
				late++
			}
		}
		c.coordinator.Submit(call)
		w.Run(10 * time.Millisecond)
	}
	w.Run(time.Second)
	for _, s := range w.machines[0].node.Status().Shards {
		if s.Forwarding || late < len(events)/2 {
			t.Errorf("%d calls timed out, and shard %d has events to deliver: %v", late, s.Shard, s.Forwarding)
		}
	}
}

// One shard's stream takes less than is offered. A write that it declined would be stored by the other.
func TestACallerHoldsWritesBackBeforeAShardHasToDeclineThem(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Memory: 24 << 20})
	w.gentle = false
	for _, id := range w.layout.Shard(1).Seats {
		h := w.machines[id-1].host
		for p, delay := range map[host.Priority]time.Duration{host.Urgent: 20 * time.Millisecond, host.Stream: time.Second, host.Pressing: 5 * time.Second} {
			h.Delay(p, delay)
			defer h.Delay(p, 0)
		}
	}
	outcomes := map[answer.Outcome]int{}
	for n := range 60_000 {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
		if n%100 == 0 {
			w.Run(20 * time.Millisecond)
		}
	}
	if w.Run(2 * time.Second); outcomes[answer.Refused] == 0 || outcomes[answer.Unknown] > 0 {
		t.Errorf("the writes ended as %v", outcomes)
	}
}
