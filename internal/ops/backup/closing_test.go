package backup

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

// follow passes on what the first region has to the second, and from there to any third.
func (r *regions) follow() {
	for i, from := range r.sites[:len(r.sites)-1] {
		r.step("follow", func() {
			from.backUp()
			r.restore(r.sites[i+1], from)
		})
	}
}

func (r *regions) acceptLoss() {
	must.Get(r.active.Client.TakeNote(r.t.Context(), control.Note{}, r.active.Map.Features.Version))
}

// expectWhole takes whether the added feature is, in each region.
func (r *regions) expectWhole(want ...bool) {
	r.t.Helper()
	r.follow()
	for i, s := range r.sites {
		if got := s.Map.Features.Feature("added").Whole(r.now()) && s.Map.Coverage.GapsEnd() == 0; got != want[i] {
			r.t.Errorf("in region %d, that the feature is whole is %t", i, got)
		}
	}
}

// addFeature gives the active cluster one more, whose backfill finds the log whole from a time.
func (r *regions) addFeature(fields, definition string, logFrom int64) {
	file := fmt.Sprintf("fields: {card: key%s}\nfeatures:\n  - {name: month, events: auth, by: card, window: 30d}\n  - {name: added, events: auth, %s}", fields, definition)
	wanted := must.Get(featurefile.Parse("test", []byte(file)))
	r.active.EditMap(func(m *cluster.Map) {
		for m.Features = must.Get(m.Features.Evolve(wanted)); m.Features.Backfilling; {
			m.Features = m.Features.Backfilled(logFrom, r.now())
		}
	})
}

func TestStandbysCloseTheGapsThatTheirSourceCloses(t *testing.T) {
	noted := func(note control.Note) func(*regions) {
		return func(r *regions) {
			note.Gaps = r.active.Map.Features.GapsOfAll(r.now())
			must.Get(r.active.Client.TakeNote(r.t.Context(), note, 0))
		}
	}
	for name, open := range map[string]func(*regions){
		"an import's":       noted(control.Note{}),
		"a killed import's": noted(control.Note{Restore: control.RestoreBegun, Import: 1, Run: 1}),
		"a new field's": func(r *regions) {
			r.addFeature(fmt.Sprintf(", f%d: key", len(r.story)), fmt.Sprintf("window: 30d, by: f%d", len(r.story)), 0)
		},
		"a killed restore's": func(r *regions) {
			r.active.EditMap(func(m *cluster.Map) {
				m.Coverage.Gaps = []region.Gap{{Cluster: "other", Until: r.now(), Restoring: true}}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRegions(t, 3)
			r.addFeature("", "window: 7d, by: card", 0)
			r.expectWhole(true, true, true)
			for range 2 {
				open(r)
				r.expectWhole(false, false, false)
				r.acceptLoss()
				r.expectWhole(true, true, true)
			}
		})
	}
}

func TestAStandbyLoadsTheOldEventsThatALongerWindowNeeds(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 2)
	r.active.record(1, 70*day) // which the source's log has yet to let go
	if r.follow(); len(r.sites[1].Log()) != 0 {
		t.Fatal("the event wasn't left out")
	}
	r.addFeature("", "window: 90d, by: card", 0)
	if r.expectWhole(true, true); len(r.sites[1].Log()) != 1 {
		t.Errorf("the standby has %d events", len(r.sites[1].Log()))
	}
	r.addFeature("", "window: 100d, by: card", r.now()-95*feature.Day)
	r.acceptLoss()
	r.expectWhole(true, true)
}

func TestADemotedClusterDoesNotTakeBackTheGapsThatItClosed(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 2)
	source, standby := r.sites[0], r.sites[1]
	r.addFeature(", till: key", "window: 7d, by: till", 0)
	r.expectWhole(false, false)
	standby.backUp()
	r.restore(source, standby)
	r.acceptLoss()
	r.demote(source)
	r.restore(source, standby)
	r.expectWhole(true, true)
}
