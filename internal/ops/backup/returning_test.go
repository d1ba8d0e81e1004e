package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestAStandbyOnSnapshotsRegainsTheEventsOfItsLastTerm(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := second.Snapshot()
	r.expectAfterSwitch(second, "auths", 0)
	r.send("auth", 0)
	r.expectAfterSwitch(first, "auths", 1)
	r.exchange()
	goBack()
	r.restore(second, first)
	second.backUp()
	if r.restore(second, first); len(idsOf(second)) != 1 {
		t.Error("the standby lacks its own event")
	}
}

func TestARegionOnSnapshotsClosesNoGapThoughItHearsOfThePromotionLate(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	goBack := lost.Snapshot()
	r.send("auth", 0)
	r.follow()
	r.promote(promoted, true)
	must.Succeed(t, lost.store.Delete(t.Context(), markName))
	goBack()
	for range 3 {
		r.wait(time.Minute)
		lost.backUp()
		r.restore(promoted, lost)
	}
	if r.isOK(promoted, "auths") {
		t.Error("the gap has closed")
	}
}

func TestTheEventsOfAFormerBackupStopTravelling(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.send("auth", 24*time.Hour)
	r.expectAfterSwitch(second, "recent", 1)
	first.loseBackup()
	r.wait(90 * time.Minute)
	r.exchange()
	r.apply(second, definitionsOf("", authsOfAnHour, authsOfAMonth))
	for range 6 {
		r.exchange()
	}
	if events := r.exchange() + r.exchange(); events > 0 {
		t.Errorf("%d events still travel", events)
	}
}

func TestAnOwnBackupOfTheLastReleaseReopensNoGap(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	source.backUp()
	m, _, _ := readManifest(t.Context(), source.store)
	m.Pruned, m.PrunedTo = true, r.now()-2*feature.Day // before the window was lengthened
	must.Succeed(t, source.store.Put(t.Context(), manifestName, m.encode()))
	source.rewriteAsRelease4()
	if r.restore(source, source); !r.isOK(source, "auths") {
		t.Error("the feature is flagged")
	}
}

func TestABackupAfterARollbackRemembersWhatItPruned(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour, authsOfAMonth))
	goBack := source.Snapshot()
	source.EditMap(func(m *cluster.Map) { m.Features = must.Get(m.Features.Adopt(definitionsOf("", authsOfAnHour))) })
	r.send("auth", 0)
	source.backUp()
	r.wait(3 * day)
	source.backUp()
	goBack()
	source.backUp()
	if r.restore(source, source); r.isOK(source, "auths") {
		t.Errorf("the feature is ok with %d events", len(idsOf(source)))
	}
}

func TestASnapshotFromAfterTheLastRoundClosesNoGap(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	goBack := lost.Snapshot()
	r.send("auth", 0)
	r.promote(promoted, true)
	goBack()
	lost.backUp()
	if r.restore(promoted, lost); r.isOK(promoted, "auths") {
		t.Error("the feature is ok without the last event")
	}
}
