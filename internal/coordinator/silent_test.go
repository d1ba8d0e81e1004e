package coordinator_test

import (
	"testing"
	"time"
)

func TestASilentNodeIsSentOnlyAFewFramesUntilItAnswers(t *testing.T) {
	s := newShard(t)
	sentToThird := func(span time.Duration) int {
		before := len(s.frames[3])
		for range span / (3 * time.Millisecond) {
			s.another()
			s.answerLatest()
		}
		return len(s.frames[3]) - before
	}
	sentToThird(time.Second)
	if sent := sentToThird(300 * time.Millisecond); sent < 5 || sent > 7 {
		t.Errorf("it was sent %d of 100 frames", sent)
	}
	s.synced(3)
	if sent := sentToThird(300 * time.Millisecond); sent != 100 {
		t.Errorf("after an answer it was sent %d of 100", sent)
	}
}
