package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

func (h *history) noteGap() { h.noteGapUntil(h.callers[0].host.Wall()) }

// noteGapUntil does what a control seat does for a restore, and returns when that would.
func (h *history) noteGapUntil(end int64) {
	now := h.callers[0].host.Wall()
	note := control.Note{Gaps: h.newestMap().Features.GapsOfAll(end)}
	if !h.await(func() bool {
		next, err := control.TakeNote(h.newestMap(), note, 0, now)
		if next != nil {
			_ = h.machines[0].node.ProposeMap(next) // like any proposal, it may be lost
		}
		return next == nil && err == nil
	}) {
		h.t.Fatal("the gap wasn't noted")
	}
}

func TestACoordinatorThatHasNotHeardOfAGapGivesNoValue(t *testing.T) {
	h := newHistory(t, feature.Hour)
	h.spend(1)
	before := h.newestMap()
	h.noteGap()
	r, done := new(request), false
	encode := func() { h.traffic.encode(r, h.card(), event.Head{}) }
	r.Map, r.Timeout, r.Done, r.Upgrade = before, 5*time.Second, func() { done = true }, encode
	encode()
	h.callers[0].coordinator.Submit(&r.Call)
	h.await(func() bool { return done })
	if got := r.Values.At(spend); got.Status != answer.Unavailable || got.Reason != answer.Backfilling {
		t.Errorf("the sum is %+v", got)
	}
}

func TestTheGapOfARestoreEndsOnceTheWindowHasPassedIt(t *testing.T) {
	h := newHistory(t, feature.Hour)
	h.noteGapUntil(h.callers[0].host.Wall() + region.DatedAhead)
	h.skip(time.Hour)
	h.spend(2)
	if got := h.sum(); got.Status != answer.Unavailable || got.Reason != answer.Backfilling {
		t.Errorf("a window after the restore, the sum is %+v", got)
	}
	h.skip(3 * time.Minute)
	h.expectSum(answer.Value{Status: answer.OK, Value: 2})
}
