package client_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

// A flakyCluster refuses events for as long as it has a reason.
type flakyCluster struct {
	*client.Client
	t      *testing.T
	clocks *clusterWithClocks

	mu     sync.Mutex
	refuse func(*coordinator.Call) client.Reason
	calls  int
	stored map[string]int // by id and time
	next   int
}

func withResends(t *testing.T, memory int64, test func(*flakyCluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &flakyCluster{t: t, stored: map[string]int{}}
		f.clocks = &clusterWithClocks{Cluster: &apitest.Cluster{Answer: f.answer}}
		f.clocks.Client() // which gives it a map and a secret
		f.Client = client.Over(f.clocks, nil).Resending(t.Context(), time.Minute, memory)
		test(f)
	})
}

func (f *flakyCluster) answer(call *coordinator.Call) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls++
	if reason := f.refuse(call); reason != "" {
		call.Begin(stillHost{})
		call.Refuse(reason)
		return
	}
	var e event.Event
	must.Succeed(f.t, e.Decode(call.Event))
	f.stored[fmt.Sprintf("%x at %d", e.ID(), e.Time)]++
	call.Done()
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
	call := client.Call{Done: func(*client.Call) {}}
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
			if call.Undated {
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
	for _, reason := range []client.Reason{client.Standby, client.ClockSkew} {
		withResends(t, 0, func(f *flakyCluster) {
			f.refuseAll(reason)
			if outcomes := f.record(1, time.Millisecond); outcomes[client.Refused] != 1 || f.Resends() != (client.Resends{Refused: 1}) {
				t.Errorf("for %s the outcomes are %v, and the resends %+v", reason, outcomes, f.Resends())
			}
		})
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

func TestAStampIsNotSentAgainOnceItsClockIsFoundWrong(t *testing.T) {
	withResends(t, 0, func(f *flakyCluster) {
		f.refuseAll(client.NoMajority)
		f.record(1, 100*time.Millisecond)
		dated := auth
		dated.Time = time.Now()
		f.send(dated)
		f.refuseAll(client.ClockSkew)
		f.clocks.off.Store(true)
		time.Sleep(time.Second)
		f.refuseAll("")
		time.Sleep(time.Second)
		if got := f.Resends(); got != (client.Resends{Stored: 1, Refused: 100}) {
			t.Errorf("the resends are %+v", got)
		}
	})
}

// A node that is starved of CPU, or whose own clock is wrong, also answers clock_skew.
func TestOneCallsClockSkewLosesNoOtherEvent(t *testing.T) {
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
		if got := f.Resends(); got != (client.Resends{Stored: 200, Refused: 1}) {
			t.Errorf("the resends are %+v", got)
		}
	})
}
