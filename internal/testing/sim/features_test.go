package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/needs"
)

// A history is a cluster without faults, whose clocks all jump so that days pass quickly. Its events are all on one card.
type history struct {
	*world
	t       *testing.T
	skipped time.Duration
}

func newHistory(t *testing.T, window int64) *history {
	return newHistoryOf(t, features(window, feature.Minute))
}

func newHistoryOf(t *testing.T, defs *feature.Set) *history {
	needs.FullRun(t)
	h := &history{world: newWorld(told(Options{Seed: 1, Seats: 3, Shards: 3}), defs), t: t}
	h.awaitHealth("starting")
	atEnd(t, func() {
		if len(h.report.Broken) > 0 {
			t.Error(h.report.Broken)
		}
	})
	return h
}

func (h *history) skip(d time.Duration) {
	h.skipped += d
	for _, m := range h.machines {
		m.host.SetClockOffset(h.skipped)
	}
	h.callers[0].host.SetClockOffset(h.skipped)
	h.Run(90 * time.Second) // the logs are recomputed and trimmed
}

func (h *history) card() *event.Builder {
	b := new(event.Builder)
	b.SetIdentifier(0, h.hash("card"))
	b.SetIdentifier(1, h.hash("device"))
	return b
}

// spend imports an event, encoded under the first definitions.
func (h *history) spend(amount int64) {
	b, imported := h.card(), false
	b.SetInteger(amountField, amount)
	encoded := b.Append(nil, h.hasher, event.Head{ID: fmt.Sprint(amount), Time: h.callers[0].host.Wall(), Version: 1})
	h.machines[0].node.StartImport([][]byte{encoded}, func(err error) { imported = err == nil })
	if !h.await(func() bool { return imported }) {
		h.t.Fatalf("the import of %d failed", amount)
	}
}

// sumOver gives the card's sum a new key and window.
func (h *history) sumOver(window int64) {
	h.beginSumOver(window)
	h.operator.awaitRollout()
}

// beginSumOver returns once the shards have logged the new definitions, and before they backfill.
func (h *history) beginSumOver(window int64) {
	h.operator.applyFeatures(h.operator.edited(func(f *feature.Feature) {
		if f.Name == "card0" {
			f.By, f.Window, f.Bucket = []string{"device", "card"}, window, feature.Minute
		}
	}))
	h.await(func() bool { return h.newestMap().Features.Backfilling })
}

func (h *history) sum() answer.Value {
	r, done := new(request), false
	r.Map, r.Timeout, r.Done = h.newestMap(), 5*time.Second, func() { done = true }
	h.traffic.encode(r, h.card(), event.Head{})
	h.callers[0].coordinator.Submit(&r.Call)
	h.await(func() bool { return done })
	return r.Values.At(spend)
}

func (h *history) expectSum(want answer.Value) {
	h.t.Helper()
	if got := h.sum(); got != want {
		h.t.Errorf("the sum is %+v, want %+v", got, want)
	}
}

// expectExpired checks what an export would be told.
func (h *history) expectExpired(want bool) {
	h.t.Helper()
	got := false
	for id := range h.layout.Shards {
		err := withView(h.machines[0].node.Replica(cluster.ShardID(id)), func(v inspect.View) error {
			got = got || v.Expired()
			return nil
		})
		if err != nil {
			h.t.Fatal(err)
		}
	}
	if got != want {
		h.t.Errorf("that some log has let events go is %v, want %v", got, want)
	}
}

func (h *history) spendEveryThreeHours(amounts ...int64) {
	for _, amount := range amounts {
		h.skip(3 * time.Hour)
		h.spend(amount)
	}
}

func TestABackfillTakesWhatItsWindowNeedsAndLateImportsFollow(t *testing.T) {
	t.Parallel()
	h := newHistory(t, feature.Day)
	h.spendEveryThreeHours(1, 2, 4, 8)
	h.sumOver(4 * feature.Hour)
	h.expectSum(answer.Value{Status: answer.OK, Value: 4 + 8})
	h.spend(16)
	h.expectSum(answer.Value{Status: answer.OK, Value: 4 + 8 + 16})
	h.sumOver(7 * feature.Day) // longer than the log is kept, but nothing has expired
	h.expectSum(answer.Value{Status: answer.OK, Value: 31})
}

func TestAWindowThatTheLogHasLostIsNotOKUntilItIsCovered(t *testing.T) {
	t.Parallel()
	h := newHistory(t, feature.Hour)
	h.expectExpired(false)
	h.spendEveryThreeHours(1, 2, 4, 8)
	h.Run(90 * time.Second)
	h.expectExpired(true)
	h.sumOver(feature.Hour)
	h.expectSum(answer.Value{Status: answer.OK, Value: 8})
	h.sumOver(10 * feature.Hour)
	h.expectSum(answer.Value{Status: answer.Unavailable, Reason: answer.Backfilling, Progress: 10})
	h.spendEveryThreeHours(16, 32)
	h.expectSum(answer.Value{Status: answer.Unavailable, Reason: answer.Backfilling, Progress: 70})
	h.spendEveryThreeHours(64)
	h.expectSum(answer.Value{Status: answer.OK, Value: 8 + 16 + 32 + 64})
}

// Each step of an offer waits for a core, so that it is taken only after its usual timeout.
func TestABackfillAndAnImportEndOnStarvedCores(t *testing.T) {
	h := newHistory(t, feature.Hour)
	h.spend(1)
	for _, m := range h.machines {
		m.host.Delay(host.Urgent, 400*time.Millisecond)
	}
	h.operator.applyFeatures(h.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	h.await(func() bool { return h.machines[0].node.Replica(0).Status().Definitions == 2 })
	h.spend(2) // the node still has the earlier definitions, so it waits for the couriers
	h.operator.awaitRollout()
	h.expectSum(answer.Value{Status: answer.OK, Value: 3})
}

func TestAReplicaThatMissedTheBackfillGivesNoStaleValue(t *testing.T) {
	h := newHistory(t, feature.Hour)
	h.spend(1)
	h.beginSumOver(feature.Hour)
	rejoin := isolate(h.machines[2])
	h.callers[0].beside = h.machines[2].id
	h.operator.awaitRollout()
	if got := h.sum(); got.Status != answer.Unavailable {
		t.Errorf("the replica that was cut off gave %+v", got)
	}
	rejoin()
	h.awaitHealth("after the partition")
	h.expectSum(answer.Value{Status: answer.OK, Value: 1})
}

// A replica under the earlier definitions would still answer for a replaced feature, which new events no longer reach.
func TestNewFeaturesAreUsedOnlyOnceEveryMajorityHasThem(t *testing.T) {
	w := calmWorld(t, 3, 3)
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	if !w.RunUntil(func() bool { return w.newestMap().Features.Version == 2 }, recoverWithin) {
		t.Fatal("the features weren't changed")
	}
	for _, m := range w.machines {
		m.kill()
		defer isolate(m)()
	}
	for _, m := range w.machines {
		m.start()
	}
	w.Run(time.Second)
	for id := range w.layout.Shards {
		behind := 0
		for _, m := range w.machines {
			if m.node.Replica(cluster.ShardID(id)).Status().Definitions < 2 {
				behind++
			}
		}
		if behind > 1 {
			t.Errorf("%d replicas of shard %d have the earlier features", behind, id)
		}
	}
}

// A pass takes a few beats to be confirmed, so one after another would manage about 10,000 events a second.
func TestABackfillOfOneShardDoesNotWaitForEachPass(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const events, perImport, leastPerSecond = 1 << 17, 1 << 12, 20_000
	w := newWorld(told(Options{Seed: 1, Seats: 3, Shards: 1, Memory: 1 << 30}), features(feature.Hour, feature.Minute))
	h := &history{world: w, t: t}
	h.awaitHealth("starting")
	b := h.card()
	b.SetInteger(amountField, 1)
	for from := 0; from < events; from += perImport {
		var encoded [][]byte
		for id := range perImport {
			encoded = append(encoded, b.Append(nil, h.hasher, event.Head{ID: fmt.Sprint(from + id), Time: h.Wall(), Version: 1}))
		}
		imported := false
		h.machines[0].node.StartImport(encoded, func(err error) { imported = err == nil })
		h.mustAwait("an import", func() bool { return imported })
	}
	h.beginSumOver(feature.Hour)
	began := h.Now()
	h.operator.awaitRollout()
	if took := h.Now() - began; took > events*time.Second/leastPerSecond {
		t.Errorf("the backfill took %v of simulated time", took)
	}
	h.expectSum(answer.Value{Status: answer.OK, Value: events})
	if len(h.report.Broken) > 0 {
		t.Error(h.report.Broken)
	}
}

// The backfill is several times what the streams may lag by, and its passes reach a leader together.
func TestABackfillLeavesRoomForLiveWrites(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 1 << 20})
	for range 4000 {
		w.traffic.mustRecord(t, w.callers[0])
	}
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.await(func() bool { return w.newestMap().Features.Backfilling })
	for end := w.Now() + time.Minute; w.newestMap().Features.Backfilling; w.Run(10 * time.Millisecond) {
		if outcome := w.traffic.record(w.callers[0]).Outcome; outcome != answer.Stored {
			t.Fatalf("at %v an event was %s", w.Now(), outcome)
		}
		if w.Now() > end {
			t.Fatal("the backfill didn't end")
		}
	}
}

// A pass is far more offers than a slow leader takes before they time out.
func TestABackfillEndsWithLittleMemoryOnStarvedCores(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 32 << 10})
	for range 300 {
		w.traffic.record(w.callers[0])
		w.Run(20 * time.Millisecond)
	}
	for _, m := range w.machines {
		m.host.Delay(host.Urgent, 200*time.Millisecond)
	}
	w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	w.await(func() bool { return w.newestMap().Features.Backfilling })
	w.operator.awaitRollout()
}
