package coordinator

import (
	"testing"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
	"example.com/velocity/internal/request/wire"
)

// tape has a node send its whole tape of some events, with a correction of its own, and returns a replica that refers to it.
func (f *fixture) tape(from cluster.NodeID, asOf int64, ids ...uint64) replica {
	family := f.layout.Features.Families[0]
	piece := snapshot.Piece{Tape: snapshot.TapeID(from), Correction: uint64(from), Data: snapshot.BeginTape(nil, &snapshot.Snapshot{}, family)}
	for _, id := range ids {
		piece.Data = snapshot.AppendEntry(piece.Data, family, asOf, &feature.Fact{ID: event.Hash{Hi: id}, Time: asOf, Counts: 1}, 0)
	}
	if err := f.merger.Follower.Take(from, 0, piece.Append(nil), f.config.Host.Now()); err != nil {
		f.t.Fatal(err)
	}
	return replica{tape: piece.Tape, tapeLength: len(piece.Data)}
}

// readDisagreeing makes a read that each of three nodes answers with an event that the others lack.
func readDisagreeing(t *testing.T) (*fixture, *testCall) {
	f := newFixture(t, 3)
	call := f.read()
	for _, node := range f.layout.Shards[0].Seats {
		f.answer(node, f.tape(node, call.AsOf, uint64(node)))
	}
	return f, call
}

func TestTapesWithDifferentCorrectionsAnswerOnceOneHasCaughtUp(t *testing.T) {
	f, call := readDisagreeing(t)
	f.clock.Run(3 * timerGrain)
	f.wantWaiting(call)
	f.tape(1, call.AsOf, 1, 2)
	f.tape(2, call.AsOf, 2, 4)
	f.clock.Run(timerGrain)
	f.want(call, "", exactly(2))
	if len(f.asked[1]) > 0 {
		t.Errorf("the replicas were asked again: %+v", f.asked)
	}
}

func TestTapesThatNeverCatchUpFallBackToSettling(t *testing.T) {
	f, call := readDisagreeing(t)
	f.clock.Run(mostRemerges * timerGrain)
	if asked := f.answer(1, replica{applied: 5, base: 3}); asked.Flags&wire.Settle == 0 {
		t.Errorf("the second round has the flags %05b", asked.Flags)
	}
	f.answer(2, replica{applied: 5, base: 3})
	f.want(call, "", exactly(3))
}
