package coordinator

import (
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

func TestTheFirstMajorityAnswersWithTheUnionOfWhatItHolds(t *testing.T) {
	for _, seats := range []int{1, 3, 5} {
		f := newFixture(t, seats)
		call, majority := f.write(), cluster.Majority(seats)
		for id := range cluster.NodeID(majority) {
			f.wantWaiting(call)
			f.answer(id+1, replica{base: 10, pending: []uint64{100, uint64(id)}})
		}
		// The log's ten, one that all hold, one from each replica, and the call's own.
		f.want(call, answer.Stored, exactly(10+1+int64(majority)+1))
	}
}

func TestOneSeatThatAnswersTwiceIsNoMajority(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.asked[1] = append(f.asked[1], f.asked[1]...)
	f.answer(1, replica{})
	f.answer(1, replica{})
	f.wantWaiting(call)
}

func TestAReplacedReplicaDoesNotCountWithOneThatKnowsIt(t *testing.T) {
	f := newFixture(t, 3)
	call := f.write()
	f.answer(1, replica{applied: 9, base: 99})
	f.answer(2, replica{base: 5, replaced: 1})
	f.wantWaiting(call)
	f.answer(3, replica{base: 5, replaced: 1})
	f.want(call, answer.Stored, exactly(6))
}

// The list of recent entries that ahead gives is too short to tell whether it has applied what behind has pending.
var (
	ahead  = replica{applied: 50, depth: 2, base: 7}
	behind = replica{applied: 10, base: 3, pending: []uint64{1}}
)

func TestAThirdReplyThatFitsSavesTheSecondRound(t *testing.T) {
	f := newFixture(t, 3)
	call := f.read()
	f.answer(1, ahead)
	f.answer(2, behind)
	f.wantWaiting(call)
	f.answer(3, ahead)
	f.want(call, "", exactly(7))
	if len(f.asked[1])+len(f.asked[2]) > 0 {
		t.Errorf("the replicas were asked again: %+v", f.asked)
	}
}

func TestRepliesThatDoNotFitFallBackToSettling(t *testing.T) {
	for name, second := range map[string]replica{"too far behind": behind, "too hot": {refusal: wire.TooHot}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			call := f.write()
			f.answer(1, ahead)
			f.answer(2, second)
			f.clock.Run(timerGrain) // node 3 stays silent
			asked := f.answer(1, replica{applied: 51, base: 8})
			if want := wire.Settle | wire.Again; asked.Flags&want != want {
				t.Errorf("the second round has the flags %05b", asked.Flags)
			}
			f.wantWaiting(call)
			f.answer(2, replica{applied: 52, base: 9})
			f.want(call, answer.Stored, exactly(10))
		})
	}
}

func TestASettledReplyIsNotMergedWithAnUnsettledOne(t *testing.T) {
	f := newFixture(t, 3)
	call := f.read()
	f.answer(1, ahead)
	f.answer(2, behind)
	f.clock.Run(timerGrain)
	f.answer(1, replica{applied: 60, base: 20})
	f.answer(3, replica{applied: 30, base: 5, pending: []uint64{2}}) // still the first round
	f.wantWaiting(call)
	f.answer(3, replica{applied: 61, base: 21})
	f.want(call, "", exactly(21))
}

func TestAStrictWriteIsReadOnlyAfterAMajorityHasStoredIt(t *testing.T) {
	f := newFixture(t, 3)
	call := f.submit(Call{Write: true, Strict: true})
	f.answer(1, replica{base: 1})
	f.answer(2, replica{base: 1})
	if asked := f.answer(1, replica{base: 1, pending: []uint64{7}}); asked.Flags&(wire.Store|wire.Settle) != 0 {
		t.Errorf("the second round has the flags %05b", asked.Flags)
	}
	f.answer(3, replica{base: 1}) // still the first round
	f.wantWaiting(call)
	f.answer(3, replica{base: 1, pending: []uint64{8}})
	f.want(call, answer.Stored, exactly(4))
}

func TestAStrictWriteIsReadOnlyFromReplicasThatHaveIt(t *testing.T) {
	f := newFixture(t, 3)
	call := f.submit(Call{Write: true, Strict: true})
	f.asked[3] = nil // the frame is lost
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.answer(1, replica{})
	f.answer(3, replica{})
	f.wantWaiting(call)
	f.clock.Run(2 * hopefulPause)
	if asked := f.answer(3, replica{}); asked.Flags&wire.Store == 0 {
		t.Errorf("the replica that lacks it is asked with the flags %05b", asked.Flags)
	}
	f.wantWaiting(call)
	f.clock.Run(2 * hopefulPause)
	f.answer(3, replica{})
	f.want(call, answer.Stored, exactly(1))
}

func TestALateRefusalDoesNotAnswerAStrictWritesSecondRound(t *testing.T) {
	f := newFixture(t, 3)
	call := f.submit(Call{Write: true, Strict: true})
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.answer(1, replica{})
	f.asked[3][0].Parts[0].Flags &^= wire.Store // so that it says neither stored nor declined
	f.answer(3, replica{refusal: wire.DiskFailure})
	f.wantWaiting(call)
	f.answer(2, replica{base: 2})
	f.want(call, answer.Stored, exactly(3))
}

func TestAStrictReadSettlesFromTheStart(t *testing.T) {
	f := newFixture(t, 3)
	call := f.submit(Call{Strict: true, Families: 1})
	if asked := f.answer(1, replica{applied: 2, base: 4}); asked.Flags&wire.Settle == 0 {
		t.Errorf("the first round has the flags %05b", asked.Flags)
	}
	f.answer(2, replica{applied: 1, base: 3})
	f.want(call, "", exactly(4))
}

func TestALoneReplyIsStaleByItsAgeAndTheWait(t *testing.T) {
	f := newFixture(t, 5)
	call := f.read()
	f.answer(1, replica{base: 3, age: 900 * time.Millisecond})
	f.answer(2, replica{base: 4, age: 70 * time.Millisecond})
	f.clock.Run(timeout)
	f.want(call, "", answer.Value{Status: answer.Stale, Value: 4, Age: 70*time.Millisecond + timeout, Reason: answer.Timeout})
}

func TestALoneReplyOfUnknownAgeGivesNoValue(t *testing.T) {
	f := newFixture(t, 3)
	call := f.read()
	f.answer(1, replica{base: 3})
	f.clock.Run(timeout)
	f.want(call, "", answer.Value{Status: answer.Unavailable, Age: timeout, Reason: answer.Timeout})
}

func TestAnotherCopyOnAnyReplicaOfTheQuorumMakesADuplicate(t *testing.T) {
	for _, duplicate := range []bool{false, true} {
		f := newFixture(t, 3)
		call := f.write()
		f.answer(1, replica{duplicate: duplicate})
		f.answer(2, replica{applied: 1})
		f.want(call, answer.Stored, exactly(1))
		if call.Duplicate != duplicate {
			t.Errorf("Duplicate is %v, want %v", call.Duplicate, duplicate)
		}
	}
}
