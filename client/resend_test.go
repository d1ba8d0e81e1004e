package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// A flakyCluster refuses events for as long as it has a reason, and otherwise judges their stamps as nodes do.
type flakyCluster struct {
	*client.Client
	t       *testing.T
	cluster *apitest.Cluster

	mu     sync.Mutex
	refuse func(*coordinator.Call) client.Reason
	calls  int
	stored map[string]int // by id and time
	next   int
	stall  atomic.Int64 // before the next call begins
	stood  atomic.Int64 // the milliseconds for which the client's machine has stood still, with its clocks
}

func withResends(t *testing.T, memory int64, test func(*flakyCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &flakyCluster{t: t, stored: map[string]int{}}
		f.cluster = &apitest.Cluster{Answer: f.answer}
		f.Client = f.cluster.Client().Resending(t.Context(), time.Minute, memory)
		test(f)
	})
}

func (f *flakyCluster) answer(call *coordinator.Call) {
	time.Sleep(time.Duration(f.stall.Swap(0)))
	if reason := f.judge(call); reason != "" {
		call.Refuse(reason)
	} else {
		call.Done()
	}
}

func (f *flakyCluster) judge(call *coordinator.Call) (refusal client.Reason) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls++
	call.Begin(stillHost{})
	if reason := f.refuse(call); reason != "" {
		return reason
	}
	if call.StampClock != 0 && !wire.StampInTime(call.StampClock, call.AsOf+f.stood.Load(), 0) {
		call.NoteWrongStamp()
		return client.ClockSkew
	}
	call.NoteAnswered()
	call.Outcome = client.Stored
	var e event.Event
	must.Succeed(f.t, e.Decode(call.Event))
	f.stored[fmt.Sprintf("%x at %d", e.ID(), e.Time)]++
	return ""
}

// refuseAll ends the refusals if it is given no reason. It returns the number of calls since the last time.
func (f *flakyCluster) refuseAll(reason client.Reason) (calls int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refuse = func(*coordinator.Call) client.Reason { return reason }
	calls, f.calls = f.calls, 0
	return calls
}

// send doesn't use Record, whose pooled channels would outlive the test's bubble. The cluster answers at once.
func (f *flakyCluster) send(e client.Event) client.Reply {
	call := client.Call{Timeout: 2 * time.Second, Done: func(*client.Call) {}} // a resend has 1 s
	must.Succeed(f.t, f.StartRecord(&call, &e))
	return call.Reply
}

// record sends some events a millisecond for a while, and counts their outcomes.
func (f *flakyCluster) record(each int, period time.Duration) map[client.Outcome]int {
	outcomes := map[client.Outcome]int{}
	for range period / time.Millisecond {
		for range each {
			e := auth
			f.next++
			e.ID = fmt.Sprint(f.next)
			outcomes[f.send(e).Outcome]++
		}
		time.Sleep(time.Millisecond)
	}
	return outcomes
}

func TestEventsOfAnOutageAreStoredAfterItWithoutAStorm(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.NoMajority)
		if outcomes := f.record(10, 3*time.Second); outcomes[client.Unknown] != 30_000 {
			t.Errorf("the outcomes are %v", outcomes)
		}
		if resends := f.refuseAll("") - 30_000; resends > 25 {
			t.Errorf("%d resends went to a failing cluster", resends)
		}
		f.record(10, 2*time.Second)
		if resends := f.refuseAll("") - 20_000; resends < 5000 || resends > 20_000/2+2000 {
			t.Errorf("%d resends went beside 20,000 live calls", resends)
		}
		f.record(10, 5*time.Second)
		if got := f.Resends(); got != (client.Resends{Stored: 30_000}) || len(f.stored) != 100_000 {
			t.Errorf("%d events are stored, and the resends are %+v", len(f.stored), got)
		}
	})
}

func TestResendsGiveWayWhileLiveCallsFail(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		live := 0
		f.refuse = func(call *coordinator.Call) client.Reason { // it has time only for resends, and for four live calls of five
			if call.Timeout > time.Second {
				if live++; live%5 == 0 {
					return client.Overloaded
				}
			}
			return ""
		}
		f.record(10, 2*time.Second)
		if got := f.Resends(); got.Stored > 220 || got.Stored+got.Held != 4000 {
			t.Errorf("the resends are %+v", got)
		}
	})
}

func TestAResendHasItsEventsTime(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.Timeout)
		reply := f.send(auth)
		time.Sleep(10 * time.Second)
		f.refuseAll("")
		time.Sleep(time.Second)
		retry := auth
		retry.Time = reply.Time
		f.send(retry)
		if len(f.stored) != 1 || f.Resends().Stored != 1 {
			t.Errorf("the resend and the caller's own retry are %v", f.stored)
		}
	})
}

func TestAnEventThatIsNotHeldKeepsItsOutcome(t *testing.T) {
	for why, stage := range map[string]func(*flakyCluster){
		"a standby": func(f *flakyCluster) {
			f.cluster.Map().Coverage.Standby = new(region.Standby)
			f.refuseAll(client.NoMajority)
		},
		"a revoked token": func(f *flakyCluster) { f.refuseAll(client.Unauthenticated) },
		"a wrong clock":   func(f *flakyCluster) { f.ShiftClock(time.Minute); f.refuseAll("") },
	} {
		for _, e := range []client.Event{auth, {ID: "without features", Type: "auth"}} {
			withResends(t, 0, func(f *flakyCluster) {
				if stage(f); f.send(e).Outcome != client.Refused || f.Resends() != (client.Resends{Refused: 1}) {
					t.Errorf("after %s has refused %q, the resends are %+v", why, e.ID, f.Resends())
				}
			})
		}
	}
	withResends(t, 100_000, func(f *flakyCluster) {
		f.refuseAll(client.Overloaded)
		outcomes, got := f.record(1, time.Second), f.Resends()
		if got.HeldBytes > 100_000 || got.Held < 100 || int(got.Held) != outcomes[client.Unknown] || int(got.NoRoom) != outcomes[client.Refused] {
			t.Errorf("the outcomes are %v, and the resends %+v", outcomes, got)
		}
		time.Sleep(2 * time.Minute)
		if after := f.Resends(); after != (client.Resends{Expired: got.Held, NoRoom: got.NoRoom}) {
			t.Errorf("later the resends are %+v", after)
		}
	})
}

// A machine that has stood still is as one whose clock has stepped back, and no refusal precedes the resend.
func TestAResendIsStoredIfAndOnlyIfItsStampWasRight(t *testing.T) {
	shifts := []time.Duration{0, 0, 900 * time.Millisecond, -900 * time.Millisecond, 2 * time.Second, -2 * time.Second, time.Hour, -48 * time.Hour}
	for seed := range uint64(10) {
		withResends(t, 0, func(f *flakyCluster) {
			random, want := rand.New(rand.NewPCG(seed, 0)), client.Resends{}
			f.refuseAll(client.Timeout)
			for i := range 50 {
				e, shift := auth, shifts[random.IntN(len(shifts))]
				if e.ID = fmt.Sprint(i); shift.Abs() < time.Second {
					want.Stored++
				} else {
					want.Refused++
				}
				f.ShiftClock(shift)
				f.send(e)
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
			f.refuseAll("")
			time.Sleep(10 * time.Second)
			if got := f.Resends(); got != want {
				t.Errorf("seed %d: the resends are %+v, and not %+v", seed, got, want)
			}
		})
	}
}

func TestAProcessThatIsPausedJustAfterItStampsLosesNoEvent(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll("")
		f.stall.Store(int64(3 * time.Second))
		f.send(auth)
		if time.Sleep(time.Second); f.Resends() != (client.Resends{Stored: 1}) {
			t.Errorf("the resends are %+v", f.Resends())
		}
	})
}

func TestAnEventIsHeldWhateverItsValuesAreFlaggedFor(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.Erasing) // though no shard has answered
		if reply := f.send(auth); reply.Outcome != client.Unknown {
			t.Errorf("the event is %s", reply.Outcome)
		}
	})
}

func TestAResendGivesNoRevisionAStamp(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		define := func(fields string) {
			f.cluster.Define(must.Get(featurefile.Parse("features.yaml", []byte("fields: {card: key"+fields+"}\nfeatures: [{name: n, events: [auth], by: [card], window: 1h}]"))))
		}
		define("")
		f.refuseAll(client.NoMajority)
		e := client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "c"), client.Int("rev", 1)}}
		f.send(e)
		intake.Stamp(&e, time.Now()) // as by a library
		f.send(e)
		synctest.Wait()
		define(", rev: revision")
		f.refuseAll("")
		time.Sleep(2 * time.Second)
		if got := f.Resends(); got != (client.Resends{Refused: 2}) {
			t.Errorf("the resends are %+v", got)
		}
	})
}

// A node that is starved of CPU, or whose own clock is wrong, also answers clock_skew.
func TestOneNodesClockSkewLosesNoEvent(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.Overloaded)
		f.record(1, 100*time.Millisecond)
		f.refuseAll(client.ClockSkew)
		f.record(1, time.Millisecond)
		time.Sleep(time.Second)
		f.refuseAll(client.Overloaded)
		f.record(1, 100*time.Millisecond)
		f.refuseAll("")
		time.Sleep(2 * time.Second)
		if got := f.Resends(); got != (client.Resends{Stored: 201}) {
			t.Errorf("the resends are %+v", got)
		}
	})
}

func TestNoKeptEventExpiresBesideFailuresThatHaveOtherCauses(t *testing.T) {
	for why, failure := range map[string]struct {
		reason     client.Reason
		hitsResend bool
	}{"a wrong clock": {client.ClockSkew, false}, "a tight timeout": {client.Timeout, false}, "a shard that is down": {client.NoMajority, true}} {
		withResends(t, 0, func(f *flakyCluster) {
			f.refuseAll(client.NoMajority)
			f.record(1, 3*time.Second)
			random := rand.New(rand.NewPCG(1, 1))
			f.mu.Lock()
			f.refuse = func(call *coordinator.Call) client.Reason {
				if (failure.hitsResend || call.Timeout > time.Second) && random.IntN(4) == 0 {
					return failure.reason
				}
				return ""
			}
			f.mu.Unlock()
			for range 3500 {
				f.record(1, time.Millisecond)
				time.Sleep(19 * time.Millisecond)
			}
			if got := f.Resends(); got.Expired > 0 || got.Stored < 3000 {
				t.Errorf("beside %s, the resends are %+v", why, got)
			}
		})
	}
}

func TestAStampIsAllowedTheTimeForWhichTheProcessStalled(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll("")
		expect := func(waited time.Duration, want client.Outcome) {
			e := auth
			intake.Stamp(&e, time.Now().Add(-waited))
			intake.AgeStamp(&e, 0, 0)
			replied := make(chan struct{})
			call := client.Call{Done: func(*client.Call) { close(replied) }}
			must.Succeed(t, f.StartRecord(&call, &e))
			if <-replied; call.Reply.Outcome != want {
				t.Errorf("a stamp of %v ago is %s", waited, call.Reply.Outcome)
			}
		}
		time.Sleep(10 * time.Second)
		expect(3*time.Second, client.Refused)
		f.FakeStall(3 * time.Second)
		expect(3*time.Second, client.Stored)
		expect(5*time.Second, client.Refused)
		time.Sleep(500 * time.Millisecond)
		expect(3500*time.Millisecond, client.Stored)
		time.Sleep(time.Second)
		expect(3*time.Second, client.Refused)
	})
}

func TestAClientInDoubtJudgesItsOwnStampsBesideNodesThatJudgeNone(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.cluster.Map().Active = version.Third
		refuseAll := func(reason client.Reason) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.refuse = func(call *coordinator.Call) client.Reason { call.StampClock = 0; return reason }
		}
		refuseAll("")
		for _, shift := range []time.Duration{-4 * time.Second, 800 * time.Millisecond, -2 * time.Second} {
			f.ShiftClock(shift)
			if reply := f.send(auth); (reply.Outcome == client.Stored) != (shift > 0) || reply.Time.IsZero() != (shift < 0) {
				t.Errorf("with a shift of %v, an event is %s at %v", shift, reply.Outcome, reply.Time)
			}
		}
		refuseAll(client.Timeout)
		f.send(auth)
		f.ShiftClock(0)
		f.send(auth)
		refuseAll("")
		if time.Sleep(5 * time.Second); f.Resends() != (client.Resends{Stored: 1, Refused: 3}) {
			t.Errorf("the resends are %+v", f.Resends())
		}
	})
}

func TestAStandstillLosesNoStampThatANodeHasVouchedFor(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.Timeout)
		f.record(1, time.Second)
		f.refuseAll("")
		time.Sleep(time.Second)
		if got := f.Resends(); got.Stored == 0 || got.Held == 0 {
			t.Fatalf("before the standstill, the resends are %+v", got)
		}
		f.refuseAll(client.Timeout)
		f.stood.Store(3000)
		f.record(1, 10*time.Millisecond) // with wrong stamps
		f.refuseAll("")
		if time.Sleep(30 * time.Second); f.Resends() != (client.Resends{Stored: 1000, Refused: 10}) {
			t.Errorf("the resends are %+v", f.Resends())
		}
	})
}

// One shard is down, so no resend is stored, but live events are.
func TestAStandstillLosesNoStampThatPrecedesAStoredLiveEvent(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.NoMajority)
		f.record(1, 100*time.Millisecond)
		f.mu.Lock()
		f.refuse = func(call *coordinator.Call) client.Reason {
			if call.Timeout > time.Second {
				return ""
			}
			return client.NoMajority
		}
		f.mu.Unlock()
		f.record(1, time.Second)
		f.refuseAll(client.Timeout)
		f.stood.Store(3000)
		f.record(1, 10*time.Millisecond) // with wrong stamps
		f.refuseAll("")
		if time.Sleep(30 * time.Second); f.Resends() != (client.Resends{Stored: 100, Refused: 10}) {
			t.Errorf("the resends are %+v", f.Resends())
		}
	})
}

// The client sees just what it would if the standstill had come before the stamps.
func TestKnownBugAStandstillDuringAnOutageDropsTheKeptStamps(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.Timeout)
		f.record(1, 10*time.Millisecond)
		f.stood.Store(3000)
		f.refuseAll("")
		time.Sleep(10 * time.Second)
		var lost error
		if got := f.Resends(); got.Stored != 10 {
			lost = fmt.Errorf("%d are given up", got.Refused)
		}
		knownbug.Shows(t, "a standstill during an outage drops the kept stamps", lost, "^10 are given up")
	})
}
