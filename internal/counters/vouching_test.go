package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

const usualRecomputeEvery = 30 * time.Second

var firstAuth, secondAuth = auth{id: 1, device: 1, card: 1, time: start, amount: 7}, auth{id: 2, device: 1, card: 1, time: start, amount: 1}

// newPeer returns one replica of a shard. The test carries vouchers between them.
func newPeer(t *testing.T) *story {
	return newStory(t, withoutOracle, func(r *replica) { r.recomputeEvery = usualRecomputeEvery })
}

// cut logs one, and waits for the stream's step.
func (s *story) cut(ownTurn bool) {
	s.t.Helper()
	s.apply()
	s.Cut(s.now, ownTurn)
	s.sync()
	s.await("the step", func() bool { return s.Stats().Stream == s.applied() })
}

// takeTurn logs a cut that names this replica, and returns what it tells its peers.
func (s *story) takeTurn() recompute.Voucher {
	s.t.Helper()
	before := len(s.announced)
	s.cut(true)
	s.await("the voucher", func() bool { return len(s.announced) > before })
	return s.announced[before]
}

// recordAs gives the request path and the stream one event, and the log on disk another.
func (s *story) recordAs(streamed, logged auth) {
	s.record(streamed)
	s.log.entries[s.applied()-1].pieces[0] = s.frameOf([]auth{logged}).Rows
}

// wantExact waits for all runs to be exact, and checks how they became so.
func (s *story) wantExact(vouched, recomputed, rewritten int64) {
	s.t.Helper()
	s.await("the recompute", func() bool { return s.Recomputed() == s.applied() })
	if stats := s.Stats(); stats.VouchedRuns != vouched || stats.RecomputedRuns != recomputed || stats.RewrittenRuns != rewritten {
		s.t.Fatalf("want %d runs vouched for, %d recomputed and %d rewritten: %+v", vouched, recomputed, rewritten, stats)
	}
}

func TestAVoucherMakesAnEqualRunExact(t *testing.T) {
	sender, receiver := newPeer(t), newPeer(t)
	sender.record(firstAuth)
	voucher := sender.takeTurn()

	receiver.record(firstAuth)
	receiver.Vouch(voucher) // even before its cut
	receiver.apply()
	receiver.Cut(receiver.now, false)
	receiver.Durable(receiver.applied(), receiver.now+feature.Minute) // the log's time has moved on by its step
	receiver.wantExact(1, 0, 0)
	receiver.restart()
	if receiver.Recomputed() != receiver.applied() {
		t.Errorf("after a restart: %+v", receiver.Stats())
	}
	receiver.everywhere(longSlot, sumBit, 7)
	sender.Vouch(receiver.announced[0])
	sender.wantExact(0, 1, 0)
}

// A fault in the named replica's one fold must not make its run exact.
func TestATurnsRunIsRecomputedAgainUnlessAPeerHasTheSame(t *testing.T) {
	otherAmount := firstAuth
	otherAmount.amount = 6
	sender, receiver := newPeer(t), newPeer(t)
	sender.recordAs(firstAuth, otherAmount)
	voucher := sender.takeTurn()
	sender.log.entries[0].pieces[0] = sender.frameOf([]auth{firstAuth}).Rows // so the turn has misread it
	receiver.record(firstAuth)
	receiver.cut(false)
	receiver.Vouch(voucher)
	if receiver.wantExact(0, 1, 0); len(receiver.announced) > 0 {
		t.Errorf("the receiver seconded %+v", receiver.announced)
	}
	sender.wantExact(0, 2, 1)
	sender.restart()
	sender.everywhere(longSlot, sumBit, 7)
}

func TestAVoucherThatNoPeerSendsBackDoesNotHoldForItsSender(t *testing.T) {
	s := newPeer(t)
	s.record(firstAuth)
	s.takeTurn()
	s.wantExact(0, 2, 0)
}

func TestAVoucherHoldsOnlyForTheSameFilesLogAndRules(t *testing.T) {
	otherAmount, otherID := firstAuth, firstAuth
	otherAmount.amount, otherID.id = 6, 9
	for name, c := range map[string]struct {
		streamed, logged auth
		redefines        bool
		rewritten        int64
	}{
		"its run differs":        {streamed: otherAmount, logged: firstAuth, rewritten: 1},
		"its ids differ":         {streamed: otherID, logged: firstAuth, rewritten: 1},
		"its log differs":        {streamed: firstAuth, logged: otherAmount, rewritten: 1},
		"its definitions differ": {streamed: firstAuth, logged: firstAuth, redefines: true},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := newPeer(t), newPeer(t)
			sender.record(firstAuth)
			receiver.recordAs(c.streamed, c.logged)
			if receiver.cut(false); c.redefines {
				receiver.redefine(feature.Day)
			}
			receiver.Vouch(sender.takeTurn())
			receiver.wantExact(0, 1, c.rewritten)
			receiver.restart()
			receiver.everywhere(longSlot, sumBit, c.logged.amount)
		})
	}
}

func TestAVoucherFromBeforeAnErasureDoesNotHold(t *testing.T) {
	sender, receiver := newPeer(t), newPeer(t)
	sender.apply()
	sender.recompute()
	sender.record(firstAuth)
	receiver.erase(erasure{"card", 2, start})
	receiver.sweep()
	receiver.await("the sweep", func() bool { return !receiver.rebuilding })
	receiver.record(firstAuth)
	receiver.cut(false)
	receiver.Vouch(sender.takeTurn())
	receiver.wantExact(0, 1, 0)
}

// A bug in the stream is the same on every replica.
func TestNobodyVouchesForAStepThatIsWrongEverywhere(t *testing.T) {
	otherAmount, otherID := firstAuth, firstAuth
	otherAmount.amount, otherID.id = 6, 9
	for _, wrong := range []auth{otherAmount, otherID} {
		sender, receiver := newPeer(t), newPeer(t)
		sender.recordAs(wrong, firstAuth)
		receiver.recordAs(wrong, firstAuth)
		receiver.cut(false)
		receiver.Vouch(sender.takeTurn())
		sender.wantExact(0, 2, 0) // its turn went by the log
		receiver.wantExact(0, 1, 1)
		for _, s := range []*story{sender, receiver} {
			s.restart()
			s.record(firstAuth)
			s.everywhere(longSlot, sumBit, 7)
		}
	}
}

func TestATurnDoesNotWaitForEarlierStepsToBeExact(t *testing.T) {
	sender, receiver := newPeer(t), newPeer(t)
	sender.record(firstAuth)
	sender.cut(false)
	sender.record(secondAuth)
	voucher := sender.takeTurn()
	if voucher.Step == 0 || sender.Recomputed() != 0 {
		t.Fatalf("it sent %+v, with %+v", voucher, sender.Stats())
	}
	receiver.record(firstAuth)
	sender.Vouch(receiver.takeTurn())
	receiver.Vouch(sender.announced[1])
	receiver.record(secondAuth)
	receiver.cut(false)
	receiver.Vouch(voucher)
	receiver.wantExact(1, 1, 0)
}

// The first step has the wrong card on every replica. So on top of it, the stream and the recompute both take the second's card to be new.
func TestAVoucherThatRestsOnAWrongStepDoesNotHold(t *testing.T) {
	otherCard := firstAuth
	otherCard.card = 2
	sender, early, late := newPeer(t), newPeer(t), newPeer(t)
	peers := []*story{sender, early, late}
	for _, s := range peers {
		s.recordAs(otherCard, firstAuth)
		s.cut(false)
		s.record(secondAuth)
	}
	voucher := sender.takeTurn()
	if voucher.Step == 0 {
		t.Fatal("the second step didn't match")
	}
	early.cut(false)
	late.cut(false)
	early.Vouch(voucher)
	sender.Vouch(early.announced[0])
	late.await("the first step's recompute", func() bool { return late.Recomputed() > 0 })
	late.Vouch(voucher)
	sender.wantExact(0, 3, 2) // its own voucher doesn't hold either
	early.wantExact(0, 2, 2)
	late.wantExact(0, 2, 2)
	for _, s := range peers {
		s.restart()
		s.everywhere(longSlot, distinctBit, 1)
	}
}

// Every judge has taken the first step's id for another, and so takes its retry for a new event. So does a turn on top of a wrong tier.
// The replica whose turn the first step was has no run of it to overwrite.
func TestAVoucherThatRestsOnAWrongStepDoesNotHoldWhereThatWasATurn(t *testing.T) {
	otherID := firstAuth
	otherID.id = 9
	for _, restarts := range []bool{false, true} {
		first, second := newPeer(t), newPeer(t)
		for _, s := range []*story{first, second} {
			s.recordAs(otherID, firstAuth)
			s.cut(s == first)
			s.record(firstAuth)
		}
		voucher := second.takeTurn()
		if first.cut(false); restarts {
			first.restart()
		}
		first.Vouch(voucher)
		first.await("the recompute", func() bool { return first.Recomputed() == first.applied() })
		first.restart()
		first.everywhere(longSlot, sumBit, 7)
	}
}

// The judge has taken the first step's id for another, and so takes its retry for a new event, though the tier is right.
func TestATurnFindsThatItsStreamWouldHaveTrustedAWrongVerdict(t *testing.T) {
	otherID := firstAuth
	otherID.id = 9
	s, peer := newPeer(t), newPeer(t)
	s.recordAs(otherID, firstAuth)
	peer.record(firstAuth)
	for _, each := range []*story{s, peer} {
		each.apply()
		each.recompute()
		each.record(firstAuth)
	}
	peer.cut(false)
	peer.Vouch(s.takeTurn())
	s.Vouch(peer.announced[0])
	s.wantExact(0, 3, 1) // it accepts no voucher that began before that step was exact, not even its own
	s.restart()
	s.everywhere(longSlot, sumBit, 7)
}

func TestARestartForgetsNoWrongStepBeneathAVoucher(t *testing.T) {
	otherCard := firstAuth
	otherCard.card = 2
	sender, receiver := newPeer(t), newPeer(t)
	for _, s := range []*story{sender, receiver} {
		s.recordAs(otherCard, firstAuth)
		s.cut(false)
		s.sim.Run(usualRecomputeEvery / 2)
		s.record(secondAuth)
	}
	voucher := sender.takeTurn()
	receiver.cut(false)
	receiver.await("the first step's recompute", func() bool { return receiver.Recomputed() > 0 })
	receiver.restart()
	receiver.Vouch(voucher)
	receiver.wantExact(0, 1, 1)
	receiver.restart()
	receiver.everywhere(longSlot, distinctBit, 1)
}

func TestAVoucherHoldsThoughTheEarlierStepsEndedElsewhere(t *testing.T) {
	sender, receiver := newPeer(t), newPeer(t)
	sender.record(firstAuth)
	sender.streamAtOnce() // as when it is short of memory
	receiver.record(firstAuth)
	for _, s := range []*story{sender, receiver} {
		s.record(secondAuth)
		s.cut(false)
		s.record(auth{id: 3, device: 1, card: 2, time: start})
	}
	receiver.cut(false)
	receiver.Vouch(sender.takeTurn())
	receiver.wantExact(1, 1, 0)
}

// As after a burst, in which no replica had a core to spare.
func TestReplicasThatAreAllBehindStillShareTheWork(t *testing.T) {
	const rounds = 3
	peers := []*story{newPeer(t), newPeer(t), newPeer(t)}
	for seat, s := range peers {
		s.process.Hold(host.Batch)
		for step := range rounds * len(peers) {
			s.record(auth{id: step, device: 1, time: start, amount: 1})
			s.cut(step%len(peers) == seat)
		}
		s.sim.Run(2 * usualRecomputeEvery)
	}
	for _, s := range peers {
		s.process.Release(host.Batch)
	}
	for range 2 { // the turns' vouchers, and then the same ones coming back
		for seat, s := range peers {
			for _, v := range s.announced {
				peers[(seat+1)%len(peers)].Vouch(v)
				peers[(seat+2)%len(peers)].Vouch(v)
			}
		}
	}
	for _, s := range peers {
		s.await("the recompute", func() bool { return s.Recomputed() == s.applied() })
		if stats := s.Stats(); stats.RecomputedRuns > rounds+1 { // it has begun the first step before any voucher comes
			t.Errorf("%d runs were recomputed, and %d vouched for", stats.RecomputedRuns, stats.VouchedRuns)
		}
		s.restart()
		s.everywhere(longSlot, sumBit, rounds*int64(len(peers)))
	}
}

func TestAReplicaWaitsForAVoucherOnlySoLong(t *testing.T) {
	s := newPeer(t)
	for id := range 4 { // these would start a recompute at once
		s.recordAs(auth{id: id, device: 1, time: start, amount: 1}, auth{id: id, device: 1, time: start, amount: 2})
		s.cut(false)
	}
	if s.sim.Run(usualRecomputeEvery / 2); s.Recomputed() != 0 {
		t.Fatalf("it didn't wait: %+v", s.Stats())
	}
	s.wantExact(0, 4, 4)
	s.restart()
	s.everywhere(longSlot, sumBit, 8)
}

func TestAReplicaWaitsForNoVoucherOnceRunsHaveGathered(t *testing.T) {
	s := newStory(t, withoutOracle) // it would wait for half an hour
	for id := range 12 {
		s.record(auth{id: id, device: 1, time: start})
		s.cut(false)
	}
	s.await("the recompute", func() bool { return s.Recomputed() > 0 })
}

func TestAnOperatorsRecomputeWaitsForNoVoucher(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.record(firstAuth)
	s.cut(false)
	s.recompute()
	s.wantExact(0, 1, 0)
}

func TestADisplacedExtremeIsRecomputedByEveryReplica(t *testing.T) {
	s := newStory(t, func(r *replica) { r.now += 10 })
	s.record(auth{id: 1, device: 1, time: start + 9, amount: 8})
	s.recompute()
	s.record(auth{id: 1, device: 1, time: start + 1, amount: 2})
	s.cut(false)
	s.record(secondAuth)
	if voucher := s.takeTurn(); voucher.Step != 0 {
		t.Errorf("it sent %+v on top of that run", voucher)
	}
	for range 2 {
		s.cut(false)
	}
	s.wantExact(0, 5, 1)
	s.everywhere(longSlot, maxBit, 2)
}

func TestAStreamThatIsShortOfMemoryWaitsForNoCut(t *testing.T) {
	s := newStory(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })
	s.record(firstAuth)
	s.cut(false)
	cut := s.applied()
	s.fillByLog(false)
	s.sync()
	s.await("a step of its own", func() bool { return s.Stats().Stream > cut })
}

// A staller never starts the Batch jobs that come while it is stalling.
type staller struct {
	stepCounter
	stalling bool
}

func (h *staller) Go(p host.Priority, f func()) {
	if !h.stalling || p != host.Batch {
		h.stepCounter.Go(p, f)
	}
}

func TestMergesHurryOnceTheyAreBehind(t *testing.T) {
	s, steps := newStory(t, withoutOracle), map[host.Priority]int{}
	s.cutPower()
	s.process = s.sim.NewHost()
	h := &staller{stepCounter: stepCounter{s.process, steps}}
	must.Succeed(t, s.open(h, s.disk))
	for step := range 13 {
		copies := make([]auth, 300)
		for i := range copies {
			id := 1 + step*len(copies) + i
			copies[i] = auth{id: id, device: id, card: id, time: s.now}
		}
		s.load(copies)
		s.cut(false)
		clear(steps)
		s.Recompute(func(snapshot *counters.Snapshot, _ error) {
			snapshot.Release()
			h.stalling = true // the merges that follow
		})
		s.await("the recompute", func() bool { return h.stalling })
		if hurries := steps[host.Stream] > 0; hurries != (step == 12) { // six runs are being merged, and six more wait
			t.Fatalf("with %d exact runs, the pace that merges share with the recompute was %v", step, steps)
		}
		s.sim.Run(time.Second)
		h.stalling = false
	}
}

// Under overload no Batch job gets on. Every step would then leave a tier for each new id to ask.
func TestVouchersAndTiersDoNotWaitBehindAPressedStream(t *testing.T) {
	short := func(r *replica) { r.memory = 1 << 20 }
	sender, receiver := newStory(t, withoutOracle, short), newStory(t, withoutOracle, short)
	receiver.process.Hold(host.Batch)
	for id := range 4 { // so many tiers are merged
		for _, s := range []*story{sender, receiver} {
			s.record(auth{id: -1 - id, device: 1, time: start})
		}
		sender.takeTurn()
		receiver.cut(false)
	}
	lastCut := receiver.applied()
	receiver.fillByLog(false)
	receiver.sync()
	receiver.await("a pressed step", func() bool { return receiver.Stats().Stream > lastCut })
	for _, v := range sender.announced {
		receiver.Vouch(v)
	}
	receiver.await("one exact tier", func() bool {
		files := receiver.Snapshot()
		defer files.Release()
		return receiver.Recomputed() == lastCut && len(files.IDs.Covering(lastCut)) == 1
	})
}
