package coordinator

import (
	"testing"
	"time"

	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// offer makes some writes each millisecond, of which two replicas answer some, and the third declines all.
// It returns the calls in order.
func (f *fixture) offer(span time.Duration, offered, answered int) (calls []*testCall) {
	for range span / time.Millisecond {
		for range offered {
			calls = append(calls, f.submit(Call{Write: true, Timeout: time.Second}))
		}
		f.clock.Run(time.Millisecond)
		for len(f.asked[3]) > 0 {
			f.answer(3, replica{refusal: wire.NotServing})
		}
		for range min(answered, len(f.asked[1])) {
			f.answer(1, replica{})
			f.answer(2, replica{})
		}
	}
	return calls
}

func outcomes(calls []*testCall) map[answer.Outcome]int {
	counts := map[answer.Outcome]int{}
	for _, call := range calls {
		if call.done {
			counts[call.Outcome]++
		}
	}
	return counts
}

func TestAnOverloadedShardIsKeptBusyAndTheExcessIsRefusedUnsent(t *testing.T) {
	f := newFixture(t, 3)
	f.offer(2*time.Second, 4, 2)
	got := outcomes(f.offer(3*time.Second, 4, 2))
	if got[answer.Stored] < 5500 || got[answer.Refused] < 5500 || got[answer.Unknown] != 0 {
		t.Errorf("of 12,000 writes, with room for 6,000: %v", got)
	}
	if queued := len(f.asked[1]); queued > 2*2*int(smallCluster.queueAllowance/time.Millisecond) {
		t.Errorf("%d calls are queued at a replica", queued)
	}

	f.offer(limitFor+2*smallCluster.queueAllowance, 1, 2)
	if got := outcomes(f.offer(time.Millisecond, 1000, 1000)); got[answer.Stored] != 1000 {
		t.Errorf("of a burst after the overload: %v", got)
	}
}

// offerToSlowDisks makes a write each millisecond, which two replicas answer after a fixed delay.
func (f *fixture) offerToSlowDisks(span, delay, timeout time.Duration) (calls []*testCall) {
	var sent []time.Duration
	for now := time.Duration(0); now < span; now += time.Millisecond {
		calls = append(calls, f.submit(Call{Write: true, Timeout: timeout}))
		f.clock.Run(time.Millisecond)
		for len(f.asked[3]) > 0 {
			f.answer(3, replica{refusal: wire.NotServing})
		}
		for len(sent) < len(f.asked[1]) {
			sent = append(sent, now)
		}
		for ; len(sent) > 0 && now-sent[0] >= delay; sent = sent[1:] {
			f.answer(1, replica{})
			f.answer(2, replica{})
		}
	}
	return calls
}

func TestSlownessThatIsNoQueueIsSoonAllowedFor(t *testing.T) {
	f := newFixture(t, 3)
	f.offer(10*time.Millisecond, 1, 1)
	calls := f.offerToSlowDisks(6*time.Second, 120*time.Millisecond, time.Second)
	if got := outcomes(calls[4000:5800]); got[answer.Stored] != 1800 {
		t.Errorf("of 1,800 writes after four slow seconds: %v", got)
	}
}

func TestACallThatCanWaitIsNotRefusedForSlowAnswers(t *testing.T) {
	f := newFixture(t, 3)
	f.offer(10*time.Millisecond, 1, 1)
	calls := f.offerToSlowDisks(3*time.Second, 300*time.Millisecond, 30*time.Second)
	if got := outcomes(calls[:2500]); got[answer.Stored] != 2500 {
		t.Errorf("of 2,500 writes: %v", got)
	}
}

func TestAPauseSetsNoLimit(t *testing.T) {
	f := newFixture(t, 3)
	calls := f.offer(10*time.Millisecond, 4, 4)
	calls = append(calls, f.offer(300*time.Millisecond, 4, 0)...)
	calls = append(calls, f.offer(time.Second, 4, 16)...)
	if got := outcomes(calls); got[answer.Stored] != len(calls) {
		t.Errorf("of %d writes: %v", len(calls), got)
	}
}

func TestAShardThatRefusedIsTriedWithFewCalls(t *testing.T) {
	f := newFixture(t, 3)
	f.refuseUntilDone(f.write(), wire.Overloaded, 1, 2, 3)
	f.clock.Run(overloadPause)
	if got := outcomes(f.offer(time.Millisecond, 100, 100)); got[answer.Stored] != int(smallCluster.leastLimit) {
		t.Errorf("of the first 100 writes after the pause: %v", got)
	}
	f.offer(30*time.Millisecond, 100, 100)
	if got := outcomes(f.offer(time.Millisecond, 100, 100)); got[answer.Stored] != 100 {
		t.Errorf("of 100 writes once it keeps up: %v", got)
	}
}
