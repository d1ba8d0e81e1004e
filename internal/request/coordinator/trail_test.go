package coordinator

import (
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/wire"
)

// withTrailer returns a fixture whose node 3 has owed one answer for too long.
func withTrailer(t *testing.T, leader cluster.NodeID) *fixture {
	f := newFixture(t, 3)
	f.write()
	for _, id := range f.layout.Shards[0].Seats {
		f.answer(id, replica{leads: id == leader})
	}
	f.write()
	f.answer(1, replica{leads: leader == 1})
	f.answer(2, replica{})
	f.clock.Run(trailAfter + time.Millisecond)
	return f
}

func TestAFollowerThatTrailsIsLeftOut(t *testing.T) {
	f := withTrailer(t, 1)
	call := f.write()
	f.answer(1, replica{base: 2})
	f.answer(2, replica{base: 2})
	f.want(call, answer.Stored, exactly(3))
	if f.clock.Run(timeout); len(f.asked[3]) != 1 {
		t.Errorf("it was sent %d calls more", len(f.asked[3])-1)
	}
}

func TestALeaderThatTrailsIsStillAsked(t *testing.T) {
	f := withTrailer(t, 3)
	if f.write(); len(f.asked[3]) != 2 {
		t.Error("it was left out")
	}
}

func TestATrailerIsAskedAgain(t *testing.T) {
	for name, act := range map[string]func(*fixture){
		"once it has caught up": func(f *fixture) {
			f.answer(3, replica{})
			f.write()
		},
		"when another node is down": func(f *fixture) {
			f.LinkDown(1)
			f.write()
		},
		"when another node refuses": func(f *fixture) {
			f.write()
			f.answer(1, replica{refusal: wire.NotServing})
			f.clock.Run(firstPause)
		},
		"when another node is silent for a share of the timeout": func(f *fixture) {
			f.write()
			f.answer(1, replica{})
			f.clock.Run(timeout / 4)
		},
		"by a strict write": func(f *fixture) { f.submit(Call{Write: true, Strict: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := withTrailer(t, 1)
			act(f)
			if asked := f.asked[3]; len(asked) == 0 || asked[len(asked)-1].Number != f.number {
				t.Error("it wasn't sent the latest call")
			}
		})
	}
}
