package stream_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/stream"
)

func TestABacklogGivesAStepNoMoreTime(t *testing.T) {
	const perSecond, step = 1000, 4000
	s := stream.New(0)
	for second := range 30 {
		s.Add(1+uint64(second), make([]byte, perSecond), 1, time.Duration(second)*time.Second, nil)
		now := time.Duration(second+1) * time.Second
		if got := s.Lag(now).TimeToGather(step); got != min(now, step/perSecond*time.Second) {
			t.Fatalf("%v behind, a step's rows seem to have taken %v", now, got)
		}
	}
}
