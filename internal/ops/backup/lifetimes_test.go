package backup

import (
	"testing"

	"example.com/velocity/internal/model/feature"
)

// lifetimeRegions has a source whose one feature covers 1,000 days.
func lifetimeRegions(t *testing.T) (r *regions, source *site) {
	t.Parallel()
	r = newRegions(t, 3)
	defs := definitionsOf("", "{name: first, events: auth, by: card, window: lifetime, first_seen: true}")
	r.sites[0].Map.Features = defs.WithNewLifetimes(r.now() - 1000*feature.Day)
	return r, r.sites[0]
}

func (r *regions) daysCovered(s *site) int64 {
	return (r.now() - s.Map.Features.Feature("first").Since()) / feature.Day
}

func TestABackupKeepsALifetimesEventsUntilItHasTheirCarriedCopies(t *testing.T) {
	r, source := lifetimeRegions(t)
	original := r.send("auth", 900*day)
	source.backUp()
	r.wait(30 * day)
	source.backUp()
	if r.restore(r.sites[1], source); !idsOf(r.sites[1])[original] || r.daysCovered(r.sites[1]) != 1030 {
		t.Errorf("before anything is carried, a standby covers %d days with %v", r.daysCovered(r.sites[1]), idsOf(r.sites[1]))
	}
	carried := r.send("auth", 930*day)
	source.CarriedUntil = r.now() - 2*feature.Day
	source.backUp()
	r.wait(30 * day)
	source.backUp()
	if r.restore(r.sites[2], source); idsOf(r.sites[2])[original] || !idsOf(r.sites[2])[carried] || r.daysCovered(r.sites[2]) != 1060 {
		t.Errorf("after that, a standby covers %d days with %v", r.daysCovered(r.sites[2]), idsOf(r.sites[2]))
	}
}

func TestABackupThatHasMissedEventsVouchesForALifetimeOnlyOnceTheyAreCarried(t *testing.T) {
	r, source := lifetimeRegions(t)
	r.send("auth", 900*day)
	source.backUp()
	r.send("auth", 800*day)
	r.wait(30 * day)
	source.Expire()
	source.backUp()
	if r.restore(r.sites[1], source); r.daysCovered(r.sites[1]) > 2 {
		t.Errorf("a standby covers %d days", r.daysCovered(r.sites[1]))
	}
	r.wait(3 * day)
	source.CarriedUntil = r.now() - 2*feature.Day
	source.backUp()
	if r.restore(r.sites[1], source); r.daysCovered(r.sites[1]) != 1033 {
		t.Errorf("once all has been carried, it covers %d days", r.daysCovered(r.sites[1]))
	}
}
