package stream_test

import (
	"fmt"
	"strings"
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
		if got := s.TimeToGather(step, now); got != min(now, step/perSecond*time.Second) {
			t.Fatalf("%v behind, a step's rows seem to have taken %v", now, got)
		}
	}
}

func TestABurstThatHasEndedTakesNoTimeFromAStep(t *testing.T) {
	const perSecond, step, seconds = 1000, 4000, 10
	s := stream.New(0)
	s.Add(1, make([]byte, 100*step), 1, 0, nil)
	for second := range seconds {
		s.Add(2+uint64(second), make([]byte, perSecond), 1, time.Duration(second)*time.Second, nil)
	}
	if got := s.TimeToGather(step, seconds*time.Second); got != step/perSecond*time.Second {
		t.Errorf("a step's rows seem to have taken %v", got)
	}
}

func TestFramesShareAPieceAndKeepTheirOrder(t *testing.T) {
	array, another := []byte("aabbcc"), []byte("ee")
	s := stream.New(0)
	for _, rows := range [][]byte{array[2:4], array[:2], array[4:6], another} {
		s.Add(1, rows, 1, 0, nil)
	}
	given := s.Pieces()
	s.Add(1, another[1:], 1, 0, nil)
	s.Add(2, another[:1], 1, 0, nil)
	for want, pieces := range map[string][]*stream.Piece{"1bb 1aa 1cc 1ee ": given, "1bb 1aa 1cc 1ee 1e 2e ": s.Pieces()} {
		var got strings.Builder
		for index, rows := range stream.Rows(pieces...) {
			fmt.Fprintf(&got, "%d%s ", index, rows)
		}
		if got.String() != want {
			t.Errorf("the frames are %q, and not %q", got.String(), want)
		}
	}
	if len(given) != 2 {
		t.Errorf("two arrays make %d pieces", len(given))
	}
}
