package counts_test

import (
	"math"
	"testing"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

// The features of either test family, by bit.
const (
	countBit = iota
	sumBit
	distinctBit
	maxBit
	firstSeenBit
	lastSeenBit
	declinesBit
)

const roomy = 64 << 20

func (sh *shard) short() *feature.Family { return sh.defs.Families[0] }
func (sh *shard) long() *feature.Family  { return sh.defs.Families[1] }

// forSmallAndLargeKeys runs a test with the default thresholds, and with those that make every key large and busy.
func forSmallAndLargeKeys(t *testing.T, test func(t *testing.T, r *replica)) {
	for name, tuning := range map[string]counts.Tuning{"default": {}, "large": {BusyAfter: 1, SmallLimit: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newShard(t, 1).newReplica(tuning, roomy))
		})
	}
}

func (r *replica) expect(q question, bit int, want int64) {
	r.t.Helper()
	if got := r.answer(q).Values[bit]; got != want {
		r.t.Fatalf("%s is %d, want %d", q.family.Features[bit].Name, got, want)
	}
}

func TestHoldingTheStreamBackChangesNoCount(t *testing.T) {
	r := newShard(t, 1).newReplica(counts.Tuning{}, roomy)
	r.host.Hold(host.Stream)
	for n := 1; n <= 5*60; n++ {
		r.sim.Run(time.Second / 60)
		r.now = r.sim.Wall()
		attempt := auth{id: n, card: n, time: r.now}
		r.hold(attempt)
		for _, family := range r.defs.Families {
			r.expect(question{family: family, scored: &attempt}, countBit, int64(n))
			r.expect(question{family: family, scored: &attempt}, distinctBit, int64(n))
		}
		if n%3 == 0 {
			r.record(r.pending...)
		}
	}
	if stats := r.Stats(); stats.Stream != 0 || stats.StreamLag < 4*time.Second {
		t.Fatalf("the stream wasn't held back: %+v", stats)
	}
	r.host.Release(host.Stream)
	r.await("the stream", func() bool { return r.Stats().Stream == r.Position() })
	r.now += feature.Hour // moves the windows, so that the totals come from the stream's buckets
	r.expect(question{family: r.long()}, sumBit, 0)
	r.expect(question{family: r.long()}, distinctBit, 300)
}

func TestEveryWindowEdgeAndExpiryOver35Days(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		const at = start + 13*feature.Hour + 123_456
		r.now = at
		r.record(auth{id: 1, card: 1, time: at, amount: 7, declined: true}, auth{id: 2, card: 2, time: at - 1, amount: 9})
		edges := map[int64]bool{}
		for _, f := range r.defs.Features {
			edges[f.BucketStart(at)+f.Bucket+f.Window] = true
		}
		for moment := at - at%feature.Second; moment < at+35*feature.Day; moment += feature.Second {
			if !edges[moment] && moment%(6*feature.Hour) != 0 {
				continue
			}
			for _, r.now = range []int64{moment - 1, moment} {
				r.record()
				r.sim.Run(10 * time.Minute)
				r.checkKeys(1)
			}
			delete(edges, moment)
		}
		if stats := r.Stats(); len(edges) > 0 || stats.DiskBytes != 0 || stats.LiveKeys != 0 {
			t.Fatalf("%d edges unvisited; left over: %+v", len(edges), stats)
		}
		r.crash()
		r.now -= feature.Day
		if _, status := r.read(question{family: r.long()}); status != counts.Expired {
			t.Fatalf("a read before the horizon gave status %d", status)
		}
	})
}

func TestIDMemoryLastsADayAcrossRestarts(t *testing.T) {
	forSmallAndLargeKeys(t, func(_ *testing.T, r *replica) {
		r.record(auth{id: 1, time: start}, auth{id: 2, time: start})
		r.recompute()
		r.crash()
		r.now += feature.Day
		r.record(auth{id: 1, time: r.now}, auth{id: 2, time: r.now + 1})
		for range 2 {
			r.expect(question{family: r.long()}, countBit, 3)
			r.expect(question{family: r.short()}, countBit, 1)
			r.recompute()
		}
	})
}

func TestACopyThatJoinsTwoEventsMakesThemOneAtOnce(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		r.record(auth{id: 1, time: start - 30*feature.Hour}, auth{id: 1, time: start})
		r.expect(question{family: r.long()}, countBit, 2)
		bridge := auth{id: 1, time: start - 15*feature.Hour}
		r.hold(bridge)
		if _, status := r.read(question{family: r.long()}); status != counts.TooHot {
			t.Fatalf("a pending bridge gave status %d, want it to settle", status)
		}
		r.record(bridge)
		r.expect(question{family: r.long()}, countBit, 1)
	})
}

func TestAnOutcomeIsAddedBySendingTheIDAgain(t *testing.T) {
	forSmallAndLargeKeys(t, func(_ *testing.T, r *replica) {
		r.record(auth{id: 1, time: start}, auth{id: 2, time: start})
		r.recompute()
		outcome := auth{id: 1, time: start + 200, declined: true}
		r.hold(outcome)
		r.expect(question{family: r.long(), scored: &outcome}, countBit, 2)
		r.expect(question{family: r.long(), scored: &outcome}, declinesBit, 1)
	})
}

func TestAScoredEventBeforeTheWindowCountsOnceInItsOwnReply(t *testing.T) {
	forSmallAndLargeKeys(t, func(_ *testing.T, r *replica) {
		late := auth{id: 1, time: start - feature.Hour}
		r.hold(late)
		for _, step := range []func(){func() {}, func() { r.record(late, auth{id: 2, time: late.time}) }, r.recompute} {
			step()
			r.expect(question{family: r.short(), scored: &late}, countBit, 1)
			r.expect(question{family: r.short()}, countBit, 0)
		}
	})
}

func TestDuplicateMeansThatTheKeyHadTheID(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		first, restamped := auth{id: 1, time: start}, auth{id: 1, time: start + 5}
		expect := func(when string, scored auth, want bool) {
			if got := r.answer(question{family: r.long(), scored: &scored}).Duplicate; got != want {
				t.Fatalf("%s: duplicate is %v", when, got)
			}
		}
		r.hold(first)
		expect("its own pending copy", first, false)
		expect("another pending copy", restamped, true)
		r.record(first, auth{id: 2, time: start})
		expect("its own applied copy", first, false)
		expect("another applied copy", restamped, true)
		r.recompute()
		expect("its own recomputed copy", first, false)
		r.hold(first)
		expect("a resend of its own recomputed copy", first, false)
		for sender := range event.Sender(5) {
			retry := auth{id: 1, time: start, sender: 1 + sender}
			r.hold(retry)
			expect("an equal retry", retry, true)
			r.record(retry)
			r.recompute()
			expect("an equal retry that is recomputed itself", retry, true)
			r.expect(question{family: r.long(), scored: &retry}, countBit, 2)
		}
	})
}

func TestASumOverflowsOnlyWhileItsTotalDoes(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		r.record(auth{id: 1, time: start, amount: math.MaxInt64}, auth{id: 2, time: start, amount: 5})
		for range 2 {
			if overflow := r.answer(question{family: r.long()}).Overflow; overflow != 1<<sumBit {
				t.Fatalf("overflow mask is %b", overflow)
			}
			r.recompute()
		}
		r.record(auth{id: 3, time: start, amount: -6})
		r.expect(question{family: r.long()}, sumBit, math.MaxInt64-1)
	})
}

func TestAnEarlierCopyTakesBackTheLosersMemberAndExtremes(t *testing.T) {
	forSmallAndLargeKeys(t, func(_ *testing.T, r *replica) {
		r.now += 10
		r.record(auth{id: 1, card: 1, time: start + 3, amount: 5}, auth{id: 2, card: 2, time: start + 9, amount: 8})
		r.recompute()
		r.record(auth{id: 2, card: 1, time: start + 1, amount: 2})
		r.recompute()
		for bit, want := range []int64{countBit: 2, sumBit: 7, distinctBit: 1, maxBit: 5, firstSeenBit: 9, lastSeenBit: 7} {
			r.expect(question{family: r.long()}, bit, want)
		}
	})
}

func TestRepliesThatDisagreeOnAWinnerDoNotFit(t *testing.T) {
	sh := newShard(t, 1)
	corrected, live := sh.newReplica(tiny, roomy), sh.newReplica(tiny, roomy)
	corrected.record(auth{id: 1, card: 1, time: start}, auth{id: 1, card: 2, time: start - 1})
	corrected.recompute()
	live.catchUp()
	// To live, card 1 is in the window already. To corrected, which has card 2 in its place, it is new.
	live.hold(auth{id: 2, card: 1, time: start})
	q := question{family: sh.long()}
	for _, wantFit := range []bool{false, true} {
		a, _ := corrected.read(q)
		b, _ := live.read(q)
		if result, fits := sh.merge(q, a, b); fits != wantFit || fits && result.Values[distinctBit] != 2 {
			t.Fatalf("fits is %v, with %+v", fits, result)
		}
		live.recompute()
	}
}

// The property test found this: the laggard's copy adds nothing there, but joins two events that the lead counts.
func TestAPendingBridgeOnALaggardDoesNotFit(t *testing.T) {
	sh := newShard(t, 1)
	lead, laggard := sh.newReplica(tiny, roomy), sh.newReplica(tiny, roomy)
	laggard.record(auth{id: 1, time: start - 30*feature.Hour})
	lead.record(auth{id: 1, time: start})
	laggard.hold(auth{id: 1, time: start - 15*feature.Hour})
	q := question{family: sh.long()}
	a, _ := lead.read(q)
	b, _ := laggard.read(q)
	if result, fits := sh.merge(q, a, b); fits {
		t.Fatalf("the replies fit, with %+v", result)
	}
}

func TestAnEarlierRetryOfTheSameMemberAndBucketIsNoCorrection(t *testing.T) {
	forSmallAndLargeKeys(t, func(t *testing.T, r *replica) {
		laggard := r.newReplica(counts.Tuning{}, roomy)
		r.record(auth{id: 1, card: 1, time: start + 2})
		r.record(auth{id: 1, card: 1, time: start + 1})
		laggard.catchUp()
		r.recompute()
		laggard.hold(auth{id: 2, card: 1, time: start})
		q := question{family: r.long()}
		a, _ := r.read(q)
		b, _ := laggard.read(q)
		if result, fits := r.merge(q, a, b); !fits || result.Values[distinctBit] != 1 {
			t.Fatalf("fits is %v with %+v", fits, result)
		}
	})
}
