package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/upkeep"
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

// Release 0.6 has no way to carry a correction, so the carrying then waits for the end of the upgrade.
func TestAStatusSaysWhatKeepsALogFromExpiring(t *testing.T) {
	t.Parallel()
	g := guestHouseWith(t, Options{Seed: 1, LogFile: 16 << 10, Active: version.Third}, lifetimesOnly(false))
	holdsAfterDays := func() (all []upkeep.Hold) {
		for range 4 {
			g.wait(20 * time.Hour)
		}
		for _, m := range g.machines {
			for _, s := range g.layout.Shards {
				if held := m.node.Replica(s.ID).Status().LogHeld; held.Overdue > 20*time.Hour {
					all = append(all, held)
				}
			}
		}
		return all
	}
	paid := g.Wall()
	g.importAmount("mistaken", 900, paid)
	if holds := holdsAfterDays(); holds != nil {
		t.Fatalf("logs that are carried in time have %+v", holds)
	}
	g.importAmount("mistaken", 9, paid)
	holds := holdsAfterDays()
	namesTheCause := func(h upkeep.Hold) bool {
		return h.Owner == "carrying" && strings.Contains(h.LastError, "upgrade is finished")
	}
	if len(holds) != len(g.machines) || !slices.ContainsFunc(holds, namesTheCause) {
		t.Errorf("the replicas of one shard should be held, and their leader say why: %+v", holds)
	}
}
