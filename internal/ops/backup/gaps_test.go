package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

func (r *regions) wait(d time.Duration) {
	for _, s := range r.sites {
		s.Ahead += d
	}
}

func TestAClosedGapVouchesOnlyForTheFieldsThatItsFeaturesRead(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf(", till: key", authsOfAnHour))
	standby.Map.Features, source.Expired = source.Map.Features, func() bool { return true }
	source.EditMap(func(m *cluster.Map) {
		m.Features = must.Get(m.Features.Evolve(definitionsOf(", till: key", authsOfAMonth))).Backfilled(r.now()-time.Hour.Milliseconds(), r.now())
	})
	r.acceptLoss()
	r.expectAfterSwitch(standby, "auths", 0)
	if r.apply(standby, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth)); r.isOK(standby, "tills") {
		t.Error("a feature of another field is whole")
	}
}

func TestAStandbyClosesAGapOnlyWithTheOldEventsThatItLeftOut(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAnHour, authsOfAMonth))
	standby.Map.Features = definitionsOf("", authsOfAnHour)
	r.send("auth", 20*day)
	r.apply(source, definitionsOf("", authsOfAnHour))
	r.follow()
	r.apply(source, definitionsOf("", authsOfAnHour, "{name: uses, events: [auth, refund], by: card, window: 30d}"))
	r.send("refund", day)
	r.acceptLoss()
	r.expectAfterSwitch(standby, "uses", 2)
}

func TestAStandbyDatesANewFieldAsItsSourceDid(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	r.apply(source, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth))
	r.wait(10 * day)
	r.follow()
	if got, want := standby.Map.Features.Feature("tills").WholeFrom, source.Map.Features.Feature("tills").WholeFrom; got != want {
		t.Errorf("the feature is whole from %d, and not %d", got, want)
	}
}

func TestAStandbyClosesItsGapsWhileItsKeysMove(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.apply(source, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth))
	r.follow()
	standby.EditMap(func(m *cluster.Map) {
		m.Features = m.Features.Resharded(m.Ranges(), m.Ranges().Spread([]cluster.ShardID{0}))
	})
	r.acceptLoss()
	r.expectAfterSwitch(standby, "tills", 0)
}

func TestALossThatIsAcceptedOnAStandbyStaysFlaggedOnItsSource(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 3)
	active, standby := r.sites[1], r.sites[2]
	r.follow()
	r.promote(active, true)
	active.backUp()
	r.restore(standby, active)
	standby.expectRefusalToCloseGaps()
	standby.backUp()
	if r.restore(active, standby); r.isOK(active, "card_auths_30d") {
		t.Error("the active cluster took its standby's word")
	}
}

func TestAnActiveClusterTakesNoGapFromWhatItsStandbyLetExpire(t *testing.T) {
	t.Parallel()
	const loginsOfAnHour = "{name: logins, events: login, by: card, window: 1h}"
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth, loginsOfAnHour))
	standby.Map.Features = source.Map.Features
	r.send("auth", 0)
	r.exchange()
	r.exchange()
	r.wait(100 * day)
	standby.Expired = func() bool { return true }
	r.exchange()
	if r.apply(source, definitionsOf("", authsOfAMonth, loginsOfAMonth)); !r.isOK(source, "logins") {
		t.Error("a longer window waits, though the log has all its events")
	}
}

func TestALostRegionsLastEventsLeaveAGapIfTheyHaveExpired(t *testing.T) {
	t.Parallel()
	r, _, standby := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.follow()
	r.send("auth", 0)
	r.promote(standby, true)
	r.wait(3 * day)
	r.exchange()
	if r.apply(standby, definitionsOf("", authsOfAMonth)); r.isOK(standby, "auths") {
		t.Errorf("a longer window is whole with %d events", len(idsOf(standby)))
	}
}

func TestAStandbyThatIsPromotedDuringABackfillHasOnlyItsSourcesGaps(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.follow()
	r.apply(source, definitionsOf("", authsOfAMonth))
	standby.KeptFrom = r.now() - time.Hour.Milliseconds()
	r.beginBackfill(standby, source.Map.Features)
	r.demote(source)
	source.backUp()
	_, _, err := (&Restore{Options: source.options(standby.Cluster), Hasher: standby.Hasher, follows: true}).Run(t.Context())
	must.Succeed(t, err)
	r.promote(standby, false)
	r.endBackfill(standby)
	if !r.isOK(standby, "auths") {
		t.Error("the longer window waits for events that the standby has")
	}
}
