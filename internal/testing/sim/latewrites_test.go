package sim

import (
	"testing"
	"time"
)

func TestAReplicaThatIsBehindDoesNotReadWhatTheOthersHaveAnswered(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	touches := func() int64 { return b.node.Replica(0).Status().Counts.Hits }
	s.mustBeOK(t, s.attempt(now(s.leader), now(a), late(b, 700*time.Millisecond)), promptly)
	s.Run(500 * time.Millisecond)
	counted := touches()
	if s.Run(time.Second); counted == 0 || touches() > counted {
		t.Errorf("it touched %d keys when the log brought a write, and %d more when the caller did", counted, touches()-counted)
	}
}

func TestAReplicaThatIsBehindGivesValuesWhileAPeerIsDown(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	a.kill()
	s.mute(b)
	s.mustBeOK(t, s.attempt(now(s.leader), late(b, 700*time.Millisecond)), time.Second)
}
