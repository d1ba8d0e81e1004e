package backup

import (
	"testing"

	"example.com/velocity/internal/control"
)

func TestALateRequestDoesNotTakeAStandbyBackToEarlierFeatures(t *testing.T) {
	t.Parallel()
	earlier, later := definitionsOf("", authsOfAMonth), definitionsOf("", authsOfAMonth, authsOfAnHour)
	r, source, standby := twoRegions(t, earlier)
	sentUnder := standby.Map
	r.follow()
	r.apply(source, later)
	r.follow()
	_, err := source.options(standby.Cluster).Cluster.Change(t.Context(), sentUnder, &control.TakeFeatures{Definitions: earlier, Replaces: sentUnder.LatestFeatures().Version})
	if err != nil || standby.Map.Features.Feature("recent") == nil {
		t.Errorf("got %v, and the standby has\n%s", err, standby.Map.Features.File())
	}
}

func TestALateChangeOfRoleUndoesNoOther(t *testing.T) {
	t.Parallel()
	_, s, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	sender := s.options(s.Cluster).Cluster
	var sent []func()
	for _, c := range []control.CoverageChange{new(control.Demote), new(control.Promote), new(control.Demote), new(control.Promote)} {
		_, demotes := c.(*control.Demote)
		from := s.Map
		send := func() { _, _ = sender.Change(t.Context(), from, c) } // a late one may be refused
		send()
		sent = append(sent, send)
		for i, repeat := range sent {
			if repeat(); (s.Map.Coverage.Standby != nil) != demotes {
				t.Fatalf("change %d undid change %d", i+1, len(sent))
			}
		}
	}
}
