package backup

import (
	"errors"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestAnAcceptedLossHelpsNoLaterFeatureInAnyRegion(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 3)
	expectLaterWhole := func(want bool) {
		t.Helper()
		for i, s := range r.sites {
			if r.isLaterFeatureWhole(s, authsOfAnHour) != want {
				t.Errorf("if region %d were to add a feature, that it is whole would be %t", i, !want)
			}
		}
		settled := r.sites[2].Map.Features
		if r.follow(); r.sites[2].Map.Features != settled {
			t.Error("another pass has changed the definitions again")
		}
	}
	r.addFeature("", "window: 7d, by: card", 0)
	r.follow()
	must.Get(r.active.Client.TakeNote(t.Context(), control.Note{Gaps: r.active.Map.Features.GapsOfAll(r.now())}, 0))
	r.acceptLoss()
	r.expectWhole(true, true, true)
	expectLaterWhole(false)
	r.addFeature("", "window: 8d, by: card", 0)
	r.expectWhole(false, false, false)
	r.acceptLoss()
	r.expectWhole(true, true, true)
	r.addFeature("", "window: 9d, by: card", 0)
	r.expectWhole(false, false, false)
	must.Get(r.active.Client.TakeNote(t.Context(), control.Note{Imported: true}, r.active.Map.Features.Version))
	r.expectWhole(true, true, true)
	expectLaterWhole(true)
}

func TestALossThatItsSourceAcceptsHelpsNoLaterFeatureOfAStandby(t *testing.T) {
	t.Parallel()
	for cause, later := range map[string]string{"risk": authsOfAnHour, "expiry": "{name: long, events: auth, by: card, window: 80d}"} {
		r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
		if cause == "risk" {
			r.acceptRisk(source)
			r.endBackfill(source)
		} else {
			source.record(1, 70*day)
			source.Expire()
			r.addFeature("", "window: 100d, by: card", source.KeptFrom)
		}
		r.follow()
		standby.expectRefusalToCloseGaps()
		r.acceptLoss()
		if r.follow(); r.isLaterFeatureWhole(standby, later) {
			t.Errorf("after the source's %s, a later feature would be whole without the lost events", cause)
		}
		must.Get(source.Client.TakeNote(t.Context(), control.Note{Imported: true}, source.Map.Features.Version))
		if r.follow(); !r.isLaterFeatureWhole(standby, later) {
			t.Errorf("a later feature would wait, though the source has imported the events of its %s", cause)
		}
	}
}

func TestKnownBugAWaiverOutlastsTheReturnOfItsEvents(t *testing.T) {
	t.Parallel()
	r, _, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.send("auth", 0)
	r.promote(promoted, true)
	r.acceptLoss()
	for range 3 {
		r.exchange()
	}
	if got := len(promoted.Distinct()); got != 1 {
		t.Fatalf("the promoted region has %d events", got)
	}
	var waits error
	if !r.isLaterFeatureWhole(promoted, authsOfAnHour) {
		waits = errors.New("a later feature would wait")
	}
	knownbug.Shows(t, "an accepted loss holds back later features though its events have returned", waits, "a later feature would wait")
}

func (r *regions) isLaterFeatureWhole(s *site, definition string) bool {
	later := must.Get(s.Map.Features.Evolve(definitionsOf("", definition))).Backfilled(0, r.now())
	return later.Features[0].Whole(r.now())
}
