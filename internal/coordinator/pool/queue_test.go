package pool

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
)

// A testQueue is a queue on a clock that moves a millisecond a step.
type testQueue struct {
	queue
	now           time.Duration
	sent, refused []*coordinator.Call
}

// newTestQueue returns a queue whose flows have all filled their reserves.
func newTestQueue() *testQueue {
	q := &testQueue{now: time.Second}
	q.backlog.inFlight = func(route) int { return leastWindow }
	return q
}

func (q *testQueue) add(count int, timeout time.Duration) (calls []*coordinator.Call) {
	for range count {
		call := &coordinator.Call{Timeout: timeout}
		calls = append(calls, call)
		q.queue.add(call, q.now)
	}
	return calls
}

// run has some calls arrive in each step, and gives room to some.
func (q *testQueue) run(span time.Duration, arriving, room int) {
	for range span / time.Millisecond {
		q.now += time.Millisecond
		q.add(arriving, coordinator.Hurry)
		q.refused = append(q.refused, q.expire(q.now)...)
		calls, _ := q.take(room, leastBatch, q.now)
		q.sent = append(q.sent, calls...)
		q.refused = q.backlog.shed(q.refused, q.now)
	}
}

func TestCallsLeaveInOrderAsTheWindowAllows(t *testing.T) {
	q := newTestQueue()
	calls := q.add(1000, time.Minute)
	for _, step := range []struct{ room, sent int }{{-5, 0}, {0, 0}, {10, 10}, {5000, 10 + leastBatch}} {
		q.run(time.Millisecond, 0, step.room)
		if len(q.sent) != step.sent {
			t.Fatalf("after room for %d, %d calls have left, want %d", step.room, len(q.sent), step.sent)
		}
	}
	q.run(100*time.Millisecond, 0, 10)
	if !slices.Equal(q.sent, calls) || q.started != 1000 || q.length() != 0 {
		t.Errorf("%d calls left, or not in order; %d count as started and %d wait", len(q.sent), q.started, q.length())
	}
}

func TestBurstsThatPassAreNotShed(t *testing.T) {
	q := newTestQueue()
	for range 3 {
		q.run(burstFor-50*time.Millisecond, 10, 0)
		q.run(50*time.Millisecond+2*calmAfter, 10, 1000)
	}
	if len(q.refused) != 0 || q.length() != 0 {
		t.Errorf("%d calls were refused, and %d wait", len(q.refused), q.length())
	}
}

func TestLastingOverloadShedsTheExcessAndKeepsTheWaitShort(t *testing.T) {
	q := newTestQueue()
	q.run(2*time.Second, 20, 10)
	if len(q.sent) != 20_000 || len(q.sent)+len(q.refused)+q.length() != 40_000 {
		t.Errorf("%d calls were sent, %d refused, and %d wait", len(q.sent), len(q.refused), q.length())
	}
	if waited := q.now - q.backlog.flow(route{}).hurried.since(); waited > sheddingWait {
		t.Errorf("the oldest call has waited %v", waited)
	}

	q.run(2*calmAfter, 5, 1000)
	q.refused = nil
	q.run(burstFor/2, 20, 10)
	if len(q.refused) != 0 {
		t.Errorf("after a calm, a burst lost %d calls", len(q.refused))
	}
}

func TestOverloadShedsACallOnlyOnceItHasNoTimeToSpare(t *testing.T) {
	q := newTestQueue()
	q.run(2*burstFor, 20, 10)
	served, shed := q.add(1, time.Minute)[0], q.add(1, 3*time.Second)[0]
	q.run(1900*time.Millisecond, 20, 0)
	if slices.Contains(q.refused, shed) || q.length() > 200 {
		t.Errorf("a call was refused with time to spare, or the others weren't: %d wait", q.length())
	}
	if q.run(100*time.Millisecond, 20, 0); !slices.Contains(q.refused, shed) {
		t.Error("a call still waits with a second left")
	}
	if q.run(time.Millisecond, 20, 1); q.sent[len(q.sent)-1] != served {
		t.Error("the call that waited longest wasn't the next to leave")
	}
}

func TestAWaitingCallIsRefusedByItsDeadline(t *testing.T) {
	q := newTestQueue()
	q.add(1, time.Minute)
	hurried := q.add(1, 20*time.Millisecond)
	q.run(20*time.Millisecond, 0, 0)
	if !slices.Equal(q.refused, hurried) || q.length() != 1 {
		t.Errorf("%d calls were refused, and %d wait", len(q.refused), q.length())
	}
}

func TestAHugeBurstIsShedAtOnce(t *testing.T) {
	q := newTestQueue()
	q.add(mostWaiting+1, time.Minute)
	q.run(sheddingWait+time.Millisecond, 0, 0)
	if q.length() != 0 {
		t.Errorf("%d calls wait", q.length())
	}
}

func TestAClosedQueueRefusesEverything(t *testing.T) {
	q := newTestQueue()
	calls := q.add(3, time.Minute)
	q.closed = true
	q.run(time.Millisecond, 0, 10)
	if !slices.Equal(q.refused, calls) || len(q.sent) != 0 {
		t.Errorf("%d calls were refused, and %d sent", len(q.refused), len(q.sent))
	}
}

func TestOverloadSparesTheCallsThatFitInTheWindow(t *testing.T) {
	q := newTestQueue()
	q.run(2*burstFor, 20, 10)
	q.sent = nil
	q.add(100, coordinator.Hurry)
	q.now += 10 * sheddingWait
	q.run(time.Millisecond, 0, 60)
	if len(q.sent) != 60 || q.length() != 0 {
		t.Errorf("with room for 60, %d calls were sent and %d wait", len(q.sent), q.length())
	}
}

func TestABacklogLeavesAsFastAsTheWindowAllows(t *testing.T) {
	q := newTestQueue()
	q.add(10*leastBatch, time.Minute)
	room, more := 3*leastBatch+10, true
	var sizes []int
	for more {
		var calls []*coordinator.Call
		calls, more = q.take(room, leastBatch, q.now)
		sizes, room = append(sizes, len(calls)), room-len(calls)
	}
	if want := []int{leastBatch, leastBatch, leastBatch + 10}; !slices.Equal(sizes, want) {
		t.Errorf("flushes of %v left before the next gap, want %v", sizes, want)
	}
}
