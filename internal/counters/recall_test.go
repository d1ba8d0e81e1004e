package counters_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestARecallFindsALaterCopyOnceTheFirstFewHaveExpired(t *testing.T) {
	s := newStory(t, withoutOracle)
	for n := range int64(4) {
		s.record(auth{id: -1, device: 1, time: start - n})
	}
	s.play(10, 1)
	fifth := s.now
	s.record(auth{id: -1, device: 1, time: fifth})
	s.play(int(s.defs().Retention()/feature.Day)-5, 1)
	if err := s.recallsFirstAt(fifth); err != nil {
		t.Error(err)
	}
}

func TestKnownBugARecallMissesACopyFromTheMiddleOfARun(t *testing.T) {
	s := newStory(t, withoutOracle)
	for n := range int64(5) {
		s.record(auth{id: -1, device: 1, time: start + n})
	}
	for range 2 {
		s.now += 10 * feature.Day
		s.record(auth{id: -1, device: 1, time: s.now})
	}
	s.play(int(s.defs().Retention()/feature.Day)-15, 1)
	knownbug.Shows(t, "a recall misses a copy that the log has", s.recallsFirstAt(start+10*feature.Day))
}

func (s *story) recallsFirstAt(want int64) error {
	s.expireLog()
	cmd := s.Recall(s.frameOf([]auth{{id: -1, device: 1, time: s.now}}).Rows, func() {})
	s.await("the recall", cmd.Complete)
	if first, _ := binary.Varint(cmd.Values); first != want {
		return fmt.Errorf("the id was first seen on day %d, not %d", (first-start)/feature.Day, (want-start)/feature.Day)
	}
	return nil
}
