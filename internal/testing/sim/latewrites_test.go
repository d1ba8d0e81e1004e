package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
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

// The counters have such writes' rows only in the entries, whose memory is reused once they leave the log's tail.
func TestRuleWritesThatOnlyTheLogBroughtOutliveTheirEntries(t *testing.T) {
	s := newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, LogTail: 1})
	missed := s.followers[0]
	s.useKeysOf(missed)
	missed.host.Hold(host.Stream)
	defer missed.host.Release(host.Stream)
	var writes []*pending
	for i := range 5 {
		writes = append(writes, s.attempt(now(s.leader), now(s.followers[1])))
		s.mustBeOK(t, writes[i], promptly)
		s.Run(300 * time.Millisecond)
	}
	s.mute(missed)
	s.mustBeOK(t, s.sendAttempt(writes[0].again(), now(s.leader), now(missed)), promptly)
}
