package counts_test

import (
	"errors"
	"math"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/must"
)

// history returns n new events of the last days, spread over some devices.
func (sh *shard) history(n, devices int) (auths []auth) {
	for i := range n {
		id := len(sh.log)*1_000_000 + i
		auths = append(auths, auth{
			id: id, device: i % devices, card: 1 + i%5, time: sh.now - int64(i%50)*feature.Hour, amount: int64(i % 7),
		})
	}
	return auths
}

func TestAuditFindsDamagedBucketsAndRepairOverwritesThem(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		const when = start - 3*feature.Day // in the windows of a count, a distinct count and a last_seen
		r.record(append(r.history(30, 2), auth{id: 98, device: 2, time: when}, auth{id: 99, time: when})...)
		r.misread = func(a auth) auth {
			if a.id >= 98 {
				a.device++ // so that a bucket is missing, one is extra, a key is missing and one is extra
			}
			return a
		}
		r.recompute()
		r.misread = nil
		found := map[string]int64{}
		for _, d := range r.audit().Samples {
			if d.Feature == r.long().Features[countBit].Name && d.Start == when {
				found[d.Key] = d.Stored - d.Recounted
			}
		}
		for device, want := range []int64{-1, 1, -1, 1} {
			if got := found[r.long().Key(auth{device: device}.event()).String()]; got != want {
				t.Errorf("the audit found device %d off by %d, want %d", device, got, want)
			}
		}
		must.Succeed(t, r.Repair())
		r.checkExact(4)
		r.crash()
		r.checkExact(4)
	})
}

func TestAPowerCutAtAnyStepOfTheJobsLosesNothing(t *testing.T) {
	t.Parallel()
	for steps, crashed := 0, true; crashed; steps++ {
		r := newShard(t, uint64(steps)).newReplica(tiny, roomy)
		r.mayFail = true
		r.record(r.history(12, 2)...)
		r.recompute()
		r.disk.CrashAfter(steps)
		r.record(r.history(6, 3)...)
		r.sim.Run(time.Second)
		r.Recompute(func(error) {})
		r.sim.Run(time.Second)
		if err := r.Repair(); err != nil && !r.disk.Crashed() {
			t.Fatal(err)
		}
		crashed = r.disk.Crashed()
		r.crash()
		r.mayFail = false
		r.catchUp()
		r.checkKeys(3)
		r.checkExact(3)
	}
}

func TestTheStreamResumesFromItsSavedPosition(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		r := newShard(t, 1).newReplica(tiny, roomy)
		r.record(r.history(20, 2)...)
		r.record(r.history(20, 2)...)
		r.sim.Run(time.Second)
		r.host.Hold(host.Stream)
		r.record(r.history(20, 2)...)
		want := uint64(2)
		if damaged {
			must.Succeed(t, r.disk.FlipByte("/views/stream", 30))
			want = 0
		}
		r.crash()
		r.host.Hold(host.Stream)
		r.catchUp()
		if got := r.Stats().Stream; got != want {
			t.Fatalf("the stream is at %d, want %d", got, want)
		}
		r.checkKeys(2)
		r.host.Release(host.Stream)
		r.await("the stream", func() bool { return r.Stats().Stream == 3 })
		r.now += feature.Hour
		r.checkKeys(2)
	}
}

func TestAFloodOfFreshKeysStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	const budget, perEntry = 2 << 20, 200
	r := newShard(t, 1).newReplica(counts.Tuning{}, budget)
	r.host.Delay(host.Batch, time.Second)
	for entry := range 100 {
		r.await("room", func() bool { return !r.Full() })
		auths := r.history(perEntry, 1)
		for i := range auths[1:] {
			auths[1+i].device = entry*perEntry + 1 + i
		}
		r.record(auths...)
		if memory := r.Stats().MemoryBytes; memory > budget*3/4 {
			t.Fatalf("the views take %d bytes", memory)
		}
	}
	r.checkKeys(2)
}

func TestAFullShardDoesNotWaitBehindOtherBatchJobs(t *testing.T) {
	t.Parallel()
	r := newShard(t, 1).newReplica(counts.Tuning{}, 2<<20)
	r.host.Hold(host.Batch)
	for id := 0; r.Stats().Recomputes < 2; id++ {
		r.await("room", func() bool { return !r.Full() })
		r.record(auth{id: id, card: id, device: id, time: start})
	}
}

func TestARecomputeReadsOnlyWhatIsNewAndRunsOnSchedule(t *testing.T) {
	t.Parallel()
	const members = 20_000
	r := newShard(t, 1).newReplica(counts.Tuning{}, 1<<30)
	var attack []auth
	for n := range members {
		attack = append(attack, auth{id: n, card: 1 + n, time: start})
	}
	r.record(attack...)
	r.expect(question{family: r.long(), settled: true}, distinctBit, members)
	if hot := r.HotKeys(1); len(hot) != 1 || hot[0].Copies != members {
		t.Fatalf("hot keys: %+v", hot)
	}
	r.recompute()
	before := r.Stats()
	r.record(attack[7], auth{id: -1, card: 9, time: start}, auth{id: -2, card: -1, time: start})
	r.sim.Run(2 * time.Hour)
	after := r.Stats()
	if after.Batch != 2 || after.RecomputedCopies-before.RecomputedCopies != 6 || after.DiskBytes-before.DiskBytes > 4096 {
		t.Fatalf("before %+v, after %+v", before, after)
	}
	if !r.sim.Idle() {
		t.Fatal("an idle store has a timer or a job")
	}
	r.expect(question{family: r.long()}, countBit, members+2)
	r.expect(question{family: r.long()}, distinctBit, members+1)
}

func TestARecomputeOnAFullDiskFailsAndIsTriedAgain(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.mayFail = true
	r.record(r.history(10, 2)...)
	r.disk.SetFull(true)
	var outcome error
	r.Recompute(func(err error) { outcome = err })
	r.sim.Run(time.Second)
	if !errors.Is(outcome, syscall.ENOSPC) || len(r.failures) != 1 {
		t.Fatalf("the recompute gave %v, and the failures are %v", outcome, r.failures)
	}
	r.checkKeys(2)
	r.disk.SetFull(false)
	r.await("the second try", func() bool { return r.Stats().Batch == 1 })
	r.checkExact(2)
}

func TestKeysThatWaitForTheDiskTogetherCauseOneProgress(t *testing.T) {
	const devices = 20
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.record(r.history(3*devices, devices)...)
	r.recompute()
	r.crash()
	r.disk.SetCacheMisses(1)
	r.sim.Run(time.Second)
	r.progresses = 0
	for _, want := range []counts.ReadStatus{counts.Fetching, counts.Ready} {
		for device := range devices {
			if _, status := r.tryRead(question{family: r.long(), device: device}); status != want {
				t.Fatalf("device %d has status %d, want %d", device, status, want)
			}
		}
		r.sim.Run(time.Second)
	}
	if r.progresses != 1 {
		t.Errorf("%d calls of Progress", r.progresses)
	}
}

func TestADamagedSegmentIsReportedAndNeverRead(t *testing.T) {
	for _, misses := range []float64{0, 1} {
		r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
		r.record(r.history(10, 1)...)
		r.recompute()
		r.crash()
		for _, path := range r.disk.Files("/views") {
			must.Succeed(t, r.disk.FlipByte(path, 20))
		}
		r.mayFail = true
		r.disk.SetCacheMisses(misses)
		_, status := r.tryRead(question{family: r.long()})
		r.sim.Run(time.Second)
		if status == counts.Ready || len(r.failures) == 0 || !errors.Is(r.failures[0], vfs.ErrDamaged) {
			t.Fatalf("status %d, failures %v", status, r.failures)
		}
	}
}

func TestLongListsSettleOrRaiseTheFloor(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{MaxList: 4}, roomy)
	laggard := r.newReplica(counts.Tuning{}, roomy)
	auths := r.history(5, 1)
	for _, a := range auths {
		r.hold(a)
	}
	q := question{family: r.long()}
	if _, status := r.read(q); status != counts.TooHot {
		t.Fatalf("five pending copies gave status %d", status)
	}
	laggard.hold(auths[0])
	r.record(auths...)
	a, status := r.read(q)
	b, _ := laggard.read(q)
	if _, fits := r.merge(q, a, b); status != counts.Ready || fits {
		t.Fatalf("five recent copies gave status %d, and fits is %v", status, fits)
	}
}

func TestWorkAfterCloseOrBeforeTheHorizonIsRefused(t *testing.T) {
	r := newShard(t, 1).newReplica(tiny, roomy)
	r.record(r.history(10, 2)...)
	r.recompute()
	if _, err := r.Audit(r.now-feature.Hour, closeAfter); !errors.Is(err, batch.ErrExpired) {
		t.Errorf("an audit of an hour ago gave %v", err)
	}
	var outcomes []error
	note := func(err error) { outcomes = append(outcomes, err) }
	r.Recompute(note)
	must.Succeed(t, r.Close())
	r.Recompute(note)
	note(r.Repair())
	r.sim.Run(time.Second)
	if len(outcomes) != 3 {
		t.Fatalf("outcomes: %v", outcomes)
	}
	for _, err := range outcomes {
		if !errors.Is(err, counts.ErrClosed) {
			t.Errorf("work on a closed store gave %v", err)
		}
	}
}

func TestHoldAndReadDoNotAllocate(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	for range 2 {
		r.recompute()
		r.record(r.history(40, 1)...)
	}
	r.eachKey(auth{id: -1, card: 3, time: start}, func(family *feature.Family, key event.Hash, fact *feature.Fact) {
		buf, q := make([]byte, 0, 4096), counts.Query{Family: family, Key: key, AsOf: start, Scored: fact}
		request := func() {
			r.warm(family, key, fact, false)
			r.Hold(key, fact)
			if _, status := r.Read(buf, &q); status != counts.Ready {
				t.Fatalf("status %d", status)
			}
		}
		allocations := math.Inf(1)
		for range 100 { // the race detector makes a sync.Pool lose items at random
			allocations = min(allocations, testing.AllocsPerRun(2, request))
		}
		if allocations != 0 {
			t.Errorf("%v allocations", allocations)
		}
	})
}

func TestLongListsDrawOnAnAllowance(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	for _, a := range r.history(400, 1) {
		r.hold(a)
	}
	q, served := question{family: r.long()}, 0
	for _, status := r.tryRead(q); status == counts.Ready && served < 4000; _, status = r.tryRead(q) {
		served++
	}
	if served == 0 || served == 4000 {
		t.Fatalf("%d reads in one instant got their lists", served)
	}
	r.sim.Run(time.Millisecond)
	r.expect(q, countBit, 400)
}

func TestTheStreamGoesOnWhileARecomputeWaits(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.record(r.history(4, 2)...) // too few to make the keys busy, so they stay unresolved
	r.host.Hold(host.Batch)
	r.Recompute(func(error) {})
	r.record(r.history(40, 2)...)
	r.await("the stream", func() bool { return r.Stats().Stream == 2 })
	if at := r.Stats().Batch; at != 0 {
		t.Fatalf("the recompute wasn't held back, and is at %d", at)
	}
	r.checkKeys(2)
	r.host.Release(host.Batch)
	r.await("the recompute", func() bool { return r.Stats().Batch == 1 })
	r.now += feature.Hour
	r.checkKeys(2)
}

func TestTheStreamSitsOutABulkLoadAndThenCatchesUp(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	for range 10 {
		r.record(r.history(200, 50)...)
		r.sim.Run(200 * time.Millisecond)
	}
	if at := r.Stats().Stream; at != 0 {
		t.Fatalf("the stream went on to %d", at)
	}
	r.checkKeys(1)
	r.await("the stream", func() bool { return r.Stats().Stream == 10 })
	r.checkKeys(2)
}

func TestAHotKeysRecentListCoversOnlyItsLastEntries(t *testing.T) {
	lead := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	laggard := lead.newReplica(counts.Tuning{}, roomy)
	for range 5 {
		lead.record(lead.history(20, 1)...)
	}
	laggard.hold(lead.log[4][0])
	q := question{family: lead.long()}
	for behind := 5; behind > 0; behind-- {
		a, _ := lead.read(q)
		b, _ := laggard.read(q)
		if result, fits := lead.merge(q, a, b); fits != (behind <= 2) || fits && result.Values[countBit] != 100 {
			t.Fatalf("%d entries behind, fits is %v with %+v", behind, fits, result)
		}
		laggard.apply()
	}
}

func TestAnIDSentOverAndOverStaysCheap(t *testing.T) {
	t.Parallel()
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	for n := range 2000 {
		r.now++
		again := auth{id: 1, card: 1, time: r.now}
		r.hold(again)
		r.expect(question{family: r.long(), scored: &again}, countBit, 1)
		r.expect(question{family: r.short(), scored: &again}, distinctBit, 1)
		if n%20 == 19 {
			r.record(r.pending...)
		}
	}
	r.recompute()
	if bytes := r.Stats().DiskBytes; bytes > 4096 {
		t.Fatalf("one event takes %d bytes", bytes)
	}
	r.checkExact(1)
}

func TestAnExportThatOutlastsTheHorizonKeepsItsClosingTime(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.record(auth{id: 1, time: start - 3*feature.Day}, auth{id: 2, time: start})
	r.now += 2 * feature.Day
	r.checkExact(1)
	var starts []int64
	must.Succeed(t, r.Buckets(start, closeAfter, nil, func(b counts.Bucket) error {
		if b.Feature == r.long().Features[countBit].Name {
			starts = append(starts, b.Start)
		}
		return nil
	}))
	if len(starts) != 1 || starts[0] != start-3*feature.Day {
		t.Fatalf("exported the buckets at %v", starts)
	}
}

func TestABusyNodePutsOffTimedRecomputesForAFewTurns(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.host.SetBusy(true)
	for entry := range 2 {
		r.record(r.history(10, 2)...)
		r.sim.Run(4*time.Hour - time.Minute)
		if at := r.Stats().Batch; at != uint64(entry) {
			t.Fatalf("the batch view went on to %d", at)
		}
		r.sim.Run(time.Minute + time.Second)
		if at := r.Stats().Batch; at != uint64(entry+1) {
			t.Fatalf("the batch view is still at %d", at)
		}
	}
}

func TestAShardBorrowsMemoryOnlyWhileTheNodeHasSome(t *testing.T) {
	t.Parallel()
	sh, budget := newShard(t, 1), counts.NewBudget(16<<20)
	var replicas [4]*replica
	for i := range replicas {
		r := sh.newReplica(counts.Tuning{}, roomy)
		r.budget = func() *counts.Budget { return budget }
		r.crash()
		replicas[i] = r
	}
	for range 500 {
		sh.log = append(sh.log, sh.history(100, 100))
	}
	var reached [len(replicas)]uint64
	for i, r := range replicas { // no recompute can start, since nothing is durable
		for !r.Full() {
			r.apply()
		}
		reached[i] = r.Position()
	}
	if reached[1] != reached[0] || reached[3] > reached[0]*2/3 {
		t.Fatalf("the shards stopped at %v", reached)
	}
}

func TestABulkLoadIsRecomputedAsItGoesAndWaitsOnceItIsFarAhead(t *testing.T) {
	t.Parallel()
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	for entries := 0; !r.Crowded(false); entries++ {
		if entries > 100 {
			t.Fatalf("it takes more with %+v", r.Stats())
		}
		r.record(r.history(4000, 4000)...)
	}
	r.await("room", func() bool { return !r.Crowded(false) })
	if r.Stats().Recomputes == 0 {
		t.Error("nothing was recomputed")
	}
}
