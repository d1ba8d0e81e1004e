package membership

import (
	"testing"
	"time"
)

// resumeFrom empties every disk but one, accepts the risk, and returns the newest incarnation once all serve.
func (s *testShard) resumeFrom(kept *testNode) uint64 {
	s.t.Helper()
	for _, n := range s.nodes {
		if n != kept {
			n.wipe()
		}
	}
	s.Run(10 * time.Second)
	for _, n := range s.nodes {
		s.must(n.AcceptRisk())
	}
	s.awaitServing(s.nodes...)
	s.Run(time.Second)
	return kept.state.Incarnations
}

func TestAThirdResumePassesTheIncarnationsOfALostSecond(t *testing.T) {
	s := newTestShard(t)
	kept := s.nodes[0]
	s.resumeFrom(kept)
	afterFirst := kept.disk.Clone()
	second := s.resumeFrom(kept)
	kept.kill()
	kept.disk = afterFirst
	kept.reboot()
	if third := s.resumeFrom(kept); third <= second {
		t.Errorf("the second resume reached incarnation %d, and the third %d", second, third)
	}
}
