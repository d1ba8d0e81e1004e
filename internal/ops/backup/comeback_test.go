package backup

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

// lostAfterASnapshot returns a region that has just come back without two events, of which the promoted one has the first.
func lostAfterASnapshot(t *testing.T) (r *regions, lost, promoted *site) {
	t.Parallel()
	r, lost, promoted = twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.exchange()
	goBack := lost.Snapshot()
	r.wait(time.Hour)
	r.send("auth", 0)
	r.follow()
	r.send("auth", 0)
	r.wait(time.Minute)
	r.promote(promoted, true)
	r.wait(time.Minute)
	goBack()
	return r, lost, promoted
}

func TestARegionOnSnapshotsKeepsTheGapThroughASwitchBack(t *testing.T) {
	for name, accepted := range map[string]bool{"while it is open": false, "unless the loss is accepted": true} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			lost.backUp() // which the other never restores
			promoted.backUp()
			if r.restore(lost, promoted); accepted {
				r.acceptLoss()
			}
			r.demote(promoted)
			promoted.backUp()
			r.restore(lost, promoted)
			if r.promote(lost, false); r.active != lost || r.isOK(lost, "auths") != accepted {
				t.Errorf("got %+v", lost.Map.Coverage)
			}
		})
	}
}

func TestARegionOnSnapshotsThatIsForcedBackRegainsItsOwnEvents(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	lost.loseBackup()
	promoted.backUp()
	for requests := 1; lost.Map.Coverage.Standby == nil; requests++ {
		killedRestore(lost, promoted, requests)
	}
	if r.promote(lost, true); lost.Map.Coverage.HasUntil(0) > r.now()-time.Hour.Milliseconds() {
		t.Error("its values' age hides the event that it lacks")
	}
	r.exchange()
	if r.exchange(); len(idsOf(lost)) != 1 {
		t.Error("it lacks its own event")
	}
	r.send("auth", 0)
	if r.exchange(); r.exchange() > 0 {
		t.Error("its new events come back too")
	}
}

func TestABackupOfTheLastReleaseShowsARollback(t *testing.T) {
	for name, events := range map[string]int{"to a shorter log": 0, "to one that has grown again": 3} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			lost.rewriteAsRelease4()
			for range events {
				lost.record(1, -lost.Ahead)
			}
			lost.backUp()
			if r.restore(promoted, lost); r.isOK(promoted, "auths") {
				t.Error("the feature is ok without the last event")
			}
		})
	}
}

func TestABackupOfTheLastReleaseShowsNoRollbackOfASoundCluster(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	for _, step := range []func(){func() {}, func() { r.send("auth", 0) }, func() { r.wait(9 * day) }, source.Expire} {
		step()
		source.backUp()
		source.rewriteAsRelease4()
		source.backUp()
		if m, _, err := readManifest(t.Context(), source.store); err != nil || m.Rewinds != 0 {
			t.Fatalf("got %+v, %v", m.Rewinds, err)
		}
	}
}

func TestALongerWindowIsNotTakenForARollback(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.send("auth", 0)
	source.backUp()
	r.wait(3 * day)
	r.send("auth", 0)
	source.backUp()
	r.apply(source, definitionsOf("", authsOfAnHour, authsOfAMonth))
	source.backUp()
	if events := r.restore(source, source); events > 0 {
		t.Errorf("%d events were loaded again", events)
	}
}

func TestSnapshotsFromBeforeAnAcceptedRiskCloseNoGap(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	goBack := lost.Snapshot()
	lost.EditMap(func(m *cluster.Map) { m.Resumed++ })
	r.follow()
	r.send("auth", 0)
	r.promote(promoted, true)
	r.wait(time.Minute)
	goBack()
	lost.backUp()
	if r.restore(promoted, lost); r.isOK(promoted, "auths") {
		t.Error("the feature is ok without the last event")
	}
}

func TestARegionAndItsBackupMayGoBackPastASwitch(t *testing.T) {
	t.Parallel()
	r, promoted, lost := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.exchange()
	goBack := lost.Snapshot()
	former, _, err := lost.store.Get(t.Context(), manifestName)
	must.Succeed(t, err)
	r.expectAfterSwitch(lost, "auths", 0)
	r.send("auth", 0)
	r.exchange()
	r.send("auth", 0)
	r.promote(promoted, true)
	r.wait(time.Minute)
	goBack()
	must.Succeed(t, lost.store.Put(t.Context(), manifestName, former))
	for range 3 {
		r.exchange()
	}
	if r.isOK(promoted, "auths") {
		t.Error("the feature is ok without the last event")
	}
	r.acceptLoss()
	r.expectAfterSwitch(lost, "auths", 1)
}

func TestOldEventsHideNoRollbackFromABackupWithoutSignatures(t *testing.T) {
	for name, regrow := range map[string]func(*regions, *site){
		"imported": func(_ *regions, s *site) { s.rewriteAsRelease4(); s.record(3, day) },
		"restored": func(r *regions, s *site) { s.rewriteAsRelease4(); r.restore(s, s) },
		"where only the nodes were of 0.4": func(_ *regions, s *site) {
			m, _, err := readManifest(s.t.Context(), s.store)
			m.Signatures, m.MapVersion = nil, 0
			must.Succeed(s.t, errors.Join(err, s.store.Put(s.t.Context(), manifestName, m.encode())))
			s.record(3, day)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			regrow(r, lost)
			lost.backUp()
			if r.restore(promoted, lost); r.isOK(promoted, "auths") {
				t.Error("the feature is ok without the last event")
			}
		})
	}
}

func TestABackupOfTheLastReleaseFindsItsLastEventFarBackInALog(t *testing.T) {
	s := newSite(t)
	s.record(1, 0)
	s.record(5*unsignedEntries, day)
	s.backUp()
	s.rewriteAsRelease4()
	s.backUp()
	if m, _, err := readManifest(t.Context(), s.store); err != nil || m.Rewinds != 0 {
		t.Errorf("got %+v, %v", m.Rewinds, err)
	}
}
