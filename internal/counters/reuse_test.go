package counters_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
)

func TestTheTailKeepsItsRowsThoughTheRunsHaveThemSince(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start, amount: 6})
	tail := s.Watch(new(inline.MemberSearch))
	s.Watch(nil)
	want := bytes.Clone(tail[0])
	s.recompute()
	s.sim.Run(time.Minute)
	if !bytes.Equal(tail[0], want) {
		t.Errorf("the rows are now %x", tail[0])
	}
}
