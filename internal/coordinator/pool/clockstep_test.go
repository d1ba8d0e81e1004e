package pool_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// A steppingThread has a wall clock that a test sets back.
type steppingThread struct {
	*realhost.Thread
	backMillis atomic.Int64
}

func (s *steppingThread) Wall() int64 { return s.Thread.Wall() - s.backMillis.Load() }

func startSteppingThread(t *testing.T) *steppingThread {
	fronts := must.Get(realhost.StartFronts())
	t.Cleanup(fronts.Close)
	return &steppingThread{Thread: fronts.Next().(*realhost.Thread)}
}

// mustRecordAs sends an event with this time, or none. A refusal must be for the clock, and hand out no stamp of it.
func mustRecordAs(t *testing.T, want client.Outcome, caller *client.Client, id string, at time.Time) {
	t.Helper()
	reply, err := caller.Record(devtest.Context(t), client.Event{ID: id, Type: "auth", Time: at, Fields: []client.Field{client.Text("card", id)}})
	count, _ := reply.Feature("card_auths_1h")
	if reply.Outcome != want || want == client.Refused && (count.Reason != client.ClockSkew || reply.Time.IsZero() != at.IsZero()) {
		t.Errorf("the event %q is %s at %v, with %+v: %v", id, reply.Outcome, reply.Time, count, err)
	}
}

func TestANodeRefusesTheFirstCallAfterItsClockStepsBack(t *testing.T) {
	c, thread := devtest.Start(t, devcluster.Options{}), startSteppingThread(t)
	introduced := must.Get(pool.Dial(devtest.Context(t), pool.Options{Addrs: c.Addrs()}))
	introduced.Close()
	coordinators := pool.New(pool.Options{Fronts: []host.Rounds{thread}, FrontsWorked: thread.TakeWorked}, introduced.Map(), introduced.Hasher())
	caller := client.Over(coordinators, nil)
	t.Cleanup(caller.Close)
	coordinators.NoteAgreedTime(thread.Wall())
	mustRecordAs(t, client.Stored, caller, "before", time.Time{})
	thread.backMillis.Store(3000)
	mustRecordAs(t, client.Refused, caller, "undated", time.Time{})
	mustRecordAs(t, client.Refused, caller, "dated", time.Now())
	coordinators.NoteAgreedTime(thread.Wall()) // as if all clocks had stepped
	mustRecordAs(t, client.Stored, caller, "agreed", time.Time{})
}

func TestARefusedCallMayStartAgainFromDoneForEver(t *testing.T) {
	c, thread := devtest.Start(t, devcluster.Options{}), startSteppingThread(t)
	closed := must.Get(pool.Dial(devtest.Context(t), pool.Options{Addrs: c.Addrs()}))
	closed.Close()
	behind := pool.New(pool.Options{Fronts: []host.Rounds{thread}, FrontsWorked: thread.TakeWorked}, closed.Map(), closed.Hasher())
	t.Cleanup(behind.Close)
	behind.NoteAgreedTime(thread.Wall() + 3000)
	for _, refusing := range []*pool.Pool{closed, behind} {
		caller, left, depth := client.Over(refusing, nil), 1000, make(chan int, 1)
		e := client.Event{ID: "a", Type: "auth", Fields: []client.Field{client.Text("card", "c")}}
		call := client.Call{Done: func(call *client.Call) {
			if left--; left == 0 || caller.StartRecord(call, &e) != nil {
				depth <- runtime.Callers(0, make([]uintptr, 1000))
			}
		}}
		must.Succeed(t, caller.StartRecord(&call, &e))
		if frames := <-depth; frames > 50 || left > 0 {
			t.Errorf("with %d calls left, Done runs %d frames deep", left, frames)
		}
	}
}
