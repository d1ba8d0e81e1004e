package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// pauseWithAWrite pauses a node that holds an unlogged write, until the others have logged and forgotten that.
func (s *stage) pauseWithAWrite(t *testing.T, away *machine) (letCatchUp func()) {
	t.Helper()
	s.Run(time.Second)
	s.network.hindered = nil
	s.mustBeOK(t, s.attempt(now(s.leader), now(s.followers[0]), now(s.followers[1])), promptly)
	away.host.Pause()
	letCatchUp = s.network.hinderKind(hindrance{to: away, kind: raftMessage})
	s.Run(8 * time.Second)
	away.host.Resume()
	return letCatchUp
}

func TestTheWritesOfANodeThatResumesAreNotLoggedAgain(t *testing.T) {
	for _, led := range []bool{true, false} {
		s := newStageOfThree(t)
		away := s.followers[0]
		if led {
			away = s.leader
		}
		letCatchUp := s.pauseWithAWrite(t, away)
		s.Run(300 * time.Millisecond)
		letCatchUp()
		s.Run(3 * time.Second)
		rows := 0
		must.Succeed(t, withView(s.followers[1].node.Replica(0), func(v inspect.View) error {
			return v.Rows(func(*event.Row) error { rows++; return nil })
		}))
		if rows != 1 {
			t.Errorf("the log has %d rows, after a pause of a node that led: %v", rows, led)
		}
	}
}

func TestANodeThatIsFarBehindGivesCoverIfItIsNeeded(t *testing.T) {
	s := newStageOfThree(t)
	away := s.followers[0]
	s.pauseWithAWrite(t, away)
	s.followers[1].kill()
	s.Run(500 * time.Millisecond)
	s.mustBeOK(t, s.attempt(now(s.leader), now(away)), promptly)
}
