package coordinator

import (
	"testing"
	"time"

	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// withLaggard returns a fixture whose node 3 owes so many answers that it is left out.
func withLaggard(t *testing.T) *fixture {
	f := newFixture(t, 3)
	f.write()
	for _, id := range f.layout.Shards[0].Seats {
		f.answer(id, replica{})
	}
	for range mostUnneeded + 10 {
		f.write()
		f.answer(1, replica{})
		f.answer(2, replica{})
	}
	if sent := len(f.asked[3]); sent != mostUnneeded {
		t.Fatalf("the laggard was sent %d calls, want %d", sent, mostUnneeded)
	}
	return f
}

func TestALaggardIsAskedAgain(t *testing.T) {
	for name, act := range map[string]func(*fixture){
		"once it has caught up a little": func(f *fixture) {
			f.answer(3, replica{})
			f.asked[3] = nil
			f.write()
		},
		"once its answers may have been lost": func(f *fixture) {
			f.asked[3] = nil
			f.clock.Run(forgiveAfter + time.Millisecond)
			f.write()
		},
		"when another node is down": func(f *fixture) {
			f.asked[3] = nil
			f.LinkDown(1)
			f.write()
		},
		"when another node refuses": func(f *fixture) {
			f.asked[3] = nil
			f.write()
			f.answer(1, replica{refusal: wire.NotServing})
			f.clock.Run(firstPause)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := withLaggard(t)
			act(f)
			if len(f.asked[3]) != 1 {
				t.Errorf("it was sent %d calls", len(f.asked[3]))
			}
		})
	}
}

func TestSilentNodesCountAsUnreachableUntilTheySpeak(t *testing.T) {
	f := newFixture(t, 3)
	f.read()
	f.answer(1, replica{})
	f.clock.Run(silentAfter)
	call := f.write()
	if asked := f.answer(1, replica{}); asked.Flags&wire.Store != 0 {
		t.Error("the event was sent to be stored, though only one node speaks")
	}
	f.answer(2, replica{}) // the read, at last
	f.answer(2, replica{})
	f.clock.Run(firstPause)
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.want(call, answer.Stored, exactly(1))
}

func TestRecentListsReachBackToEveryReplicaButALaggard(t *testing.T) {
	for _, c := range []struct {
		applied []uint64
		since   uint64
	}{
		{[]uint64{1000}, 1000},
		{[]uint64{1000, 1005, 990}, 990},
		{[]uint64{1000, 1005, 1000 - laggardAfter}, 1000 - laggardAfter},
		{[]uint64{1000, 1005, 999 - laggardAfter}, 1000},
		{[]uint64{9000, 10, 20}, 10}, // a quorum needs one of the two
		{[]uint64{1000, 3, 990, 1005, 1001}, 990},
	} {
		var view shardView
		for seat, applied := range c.applied {
			view.observe(&wire.Standing{Seat: uint8(seat), Seats: uint8(len(c.applied)), Applied: applied})
		}
		if view.since != c.since {
			t.Errorf("with %v applied, lists start after %d, want %d", c.applied, view.since, c.since)
		}
	}
}

func TestANodeThatRefusesIsNotAskedAgainWhileTheOthersAreAboutToAnswer(t *testing.T) {
	f := newFixture(t, 3)
	f.write()
	f.answer(1, replica{})
	f.answer(2, replica{})
	f.answer(3, replica{refusal: wire.NotServing})

	f.write()
	f.answer(3, replica{refusal: wire.NotServing})
	if f.clock.Run(hopefulPause / 2); len(f.asked[3]) != 0 {
		t.Error("it was asked again at once")
	}
	if f.clock.Run(hopefulPause); len(f.asked[3]) != 1 {
		t.Error("it wasn't asked again in the end")
	}
}
