package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

func TestAnExplanationTakesNoCarriedCopyForItsEvent(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	g.pay("payment", 100, 0)
	var key event.Event
	must.Succeed(t, key.Decode(g.payment(0).Append(nil, g.hasher, event.Head{Version: 1})))
	copies := func() (sent []inspect.WholeCopy, carried int) {
		for _, s := range g.layout.Shards {
			g.inspect(g.someReplica(s.ID), func(v inspect.View) error {
				found, err := v.Whole(t.Context(), inspect.WholeQuery{IDs: []event.Hash{g.hasher.ID([]byte("payment"))}, Key: new(event.Builder).Append(nil, g.hasher, event.Head{})})
				for _, c := range found {
					var e event.Event
					if must.Succeed(t, e.Decode(c.Encoded)); e.IsCarried() {
						carried++
					} else {
						sent = append(sent, c)
					}
				}
				return err
			})
		}
		return sent, carried
	}
	explanations := func() (reports []*explain.Report) {
		sent, _ := copies()
		for _, f := range g.layout.Features.Features {
			past := must.Get(g.explainAt(inspect.PastQuery{Feature: f.Name, Key: key.Bytes(), At: sent[0].Arrived}))
			if past.Scored == nil || past.Scored.ID != "payment" || past.Scored.Doubt == explain.Unrecorded {
				t.Errorf("%s takes %+v for the scored event", f.Name, past.Scored)
			}
			reports = append(reports, past, g.operator.explainAll(f, key))
		}
		return reports
	}
	g.wait(30 * time.Hour)
	if sent, carried := copies(); len(sent) == 0 || carried == 0 {
		t.Fatalf("the logs have %d originals and %d carried copies", len(sent), carried)
	}
	for _, report := range explanations() {
		if len(report.Events) != 1 || report.Events[0].ID == nil || *report.Events[0].ID != "payment" {
			t.Errorf("%s lists %+v", report.Feature, report.Events)
		}
	}
}
