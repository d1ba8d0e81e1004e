package counters_test

import (
	"encoding/binary"
	"testing"

	"example.com/velocity/internal/model/feature"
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
	s.expireLog()
	cmd := s.Recall(s.frameOf([]auth{{id: -1, device: 1, time: s.now}}).Rows, func() {})
	s.await("the recall", cmd.Complete)
	if first, _ := binary.Varint(cmd.Values); first != fifth {
		t.Errorf("the id was first seen on day %d, not 10", (first-start)/feature.Day)
	}
}
