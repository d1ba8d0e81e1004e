package coordinator

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

func TestAWriteIsRefusedOnlyIfEveryRequestWasDeclined(t *testing.T) {
	t.Run("all decline", func(t *testing.T) {
		f := newFixture(t, 3)
		call := f.write()
		f.refuseUntilDone(call, wire.NotServing, 1, 2, 3)
		f.wantFlagged(call, answer.Refused, answer.CatchingUp)
	})
	t.Run("one is silent", func(t *testing.T) {
		f := newFixture(t, 3)
		call := f.write()
		f.refuseUntilDone(call, wire.NotServing, 1, 2)
		f.wantFlagged(call, answer.Unknown, answer.CatchingUp)
	})
	t.Run("one stores it", func(t *testing.T) {
		f := newFixture(t, 3)
		call := f.write()
		f.answer(3, replica{})
		f.refuseUntilDone(call, wire.NotServing, 1, 2)
		f.wantFlagged(call, answer.Unknown, answer.CatchingUp)
	})
	t.Run("one's link breaks", func(t *testing.T) {
		f := newFixture(t, 3)
		call := f.write()
		f.LinkDown(3)
		f.refuseUntilDone(call, wire.NotServing, 1, 2)
		f.wantFlagged(call, answer.Unknown, answer.CatchingUp)
	})
}

func TestWithoutAMajorityInReachNothingIsStored(t *testing.T) {
	f := newFixture(t, 3)
	f.LinkDown(2)
	f.LinkDown(3)
	call := f.write()
	if asked := f.answer(1, replica{base: 4, age: time.Second}); asked.Flags&wire.Store != 0 {
		t.Error("the lone replica was asked to store the event")
	}
	f.clock.Run(timeout)
	f.want(call, answer.Refused, answer.Value{
		Status: answer.Stale, Value: 5, Age: time.Second + timeout, Reason: answer.NoMajority,
	})
}

func TestAMajorityThatCannotStoreGivesItsCountsAsStale(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.refuseUntilDone(call, wire.DiskFailure, 1, 2, 3)
	f.want(call, answer.Refused, answer.Value{Status: answer.Stale, Value: 1, Age: timeout, Reason: answer.DiskFailure})
}

func TestAWriteIsNotAcknowledgedUntilItIsKnownWhetherItIsADuplicate(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.answer(1, replica{refusal: wire.TooHot})
	f.answer(2, replica{refusal: wire.TooHot})
	f.clock.Run(timeout)
	f.wantFlagged(call, answer.Unknown, answer.Timeout)
}

func TestOverloadEndsACallWithoutARetry(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.answer(1, replica{refusal: wire.Overloaded})
	f.answer(2, replica{refusal: wire.NotServing})
	f.answer(3, replica{refusal: wire.NotServing})
	f.clock.Run(0)
	f.wantFlagged(call, answer.Refused, answer.Overloaded)
}

func TestARefusalIsTriedAgain(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.answer(1, replica{})
	f.answer(2, replica{refusal: wire.NotServing})
	f.clock.Run(firstPause)
	if len(f.asked[1]) != 0 || len(f.asked[3]) != 1 {
		t.Errorf("a replica that has answered, or may yet, was asked again: %+v", f.asked)
	}
	f.answer(2, replica{})
	f.want(call, answer.Stored, exactly(1))
}

func TestDuringAnOutageCallsDoNotWaitForTheirDeadline(t *testing.T) {
	f := newFixture(t, 3)
	f.refuseUntilDone(f.submit(Call{Write: true, Timeout: time.Minute}), wire.NotServing, 1, 2, 3)
	began := f.clock.Now()
	f.refuseUntilDone(f.submit(Call{Write: true, Timeout: time.Minute}), wire.NotServing, 1, 2, 3)
	if waited := f.clock.Now() - began; waited < outagePatience || waited > outagePatience+longestPause {
		t.Errorf("the call waited %v", waited)
	}
}

func TestOnlyAStoredWriteIsConfirmed(t *testing.T) {
	f := newFixture(t, 3)
	stored := f.write()
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.write()
	f.answer(1, replica{})
	f.clock.Run(timeout + smallCluster.confirmWithin)
	for _, id := range f.layout.Shards[0].Seats {
		if !slices.Equal(f.confirmed[id], []uint32{stored.number}) {
			t.Errorf("node %d was told of %v, want only %d", id, f.confirmed[id], stored.number)
		}
	}
}

func TestCloseEndsCallsWithWhatIsKnown(t *testing.T) {
	f := newFixture(t, 3)
	sent := f.write()
	f.Close()
	f.wantFlagged(sent, answer.Unknown, answer.Timeout)
	f.wantFlagged(f.write(), answer.Refused, answer.Overloaded)
}

func TestAConfirmationWaitsForAFrameToRideOn(t *testing.T) {
	f := newFixture(t, 3)
	stored := f.write()
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.clock.Run(smallCluster.confirmWithin / 3)
	if len(f.confirmed[1]) != 0 {
		t.Fatal("the confirmation left in a frame of its own")
	}
	f.write()
	if !slices.Equal(f.confirmed[1], []uint32{stored.number}) {
		t.Errorf("the next frame confirmed %v", f.confirmed[1])
	}
}
