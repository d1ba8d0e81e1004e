package client

import (
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/transport/wire"
)

// totals count what a client has told its caller since it last told a node, for the cluster's alerts. Nil ones count nothing.
type totals struct{ calls, flagged, unstored, rejected, invalid, uncounted atomic.Uint64 }

// usualReasons flag values on a healthy cluster. The alert VelocityFlaggedAnswers leaves out the same.
var usualReasons = []Reason{
	answer.InvalidField, intake.MissingField, intake.OutsideWindow, answer.Overflow, answer.Backfilling, answer.Erasing, answer.Correcting,
}

func (t *totals) noteReply(r *Reply) {
	if t == nil {
		return
	}
	t.calls.Add(1)
	if slices.ContainsFunc(r.Features, func(f Feature) bool { return f.Status != OK && !slices.Contains(usualReasons, f.Reason) }) {
		t.flagged.Add(1)
	}
	if r.Outcome == Unknown || r.Outcome == Refused {
		t.unstored.Add(1)
	}
	for _, warning := range r.Warnings {
		if warning.LeftOut() {
			t.invalid.Add(1)
		} else if warning.Uncounted == intake.LacksField {
			t.uncounted.Add(1)
		}
	}
}

func (t *totals) noteRejectedEvent() {
	if t != nil {
		t.rejected.Add(1)
	}
}

func (t *totals) take() wire.Totals {
	return wire.Totals{
		Calls: t.calls.Swap(0), Flagged: t.flagged.Swap(0), Unstored: t.unstored.Swap(0), Rejected: t.rejected.Swap(0),
		Invalid: t.invalid.Swap(0), Uncounted: t.uncounted.Swap(0),
	}
}
