package backup

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestABackupKeepsWhatASnapshotsFeaturesWouldLetGo(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	goBack, longer := source.Snapshot(), definitionsOf("", authsOfAnHour, authsOfAMonth)
	r.apply(source, longer)
	old := r.send("auth", 0)
	source.backUp()
	r.wait(3 * day)
	goBack()
	source.backUp()
	r.apply(source, longer)
	if r.restore(source, source); !idsOf(source)[old] {
		t.Error("the backup has let the event go")
	}
	goBack()
	r.wait(70 * day)
	if source.backUp(); len(source.files()) > 0 {
		t.Error("it keeps it for ever")
	}
}

// returnOnSnapshots loses a region, whose disks come back without one event that was backed up, and without some that weren't.
func returnOnSnapshots(t *testing.T, last int, prepare ...func(*site)) (r *regions, lost, promoted *site) {
	r, lost, promoted = twoRegions(t, definitionsOf("", authsOfAMonth))
	for _, each := range prepare {
		each(lost)
	}
	r.exchange()
	r.exchange()
	goBack := lost.Snapshot()
	r.wait(time.Hour)
	r.send("auth", 0)
	r.exchange()
	for range last {
		r.send("auth", 0)
	}
	r.wait(time.Minute)
	r.promote(promoted, true)
	goBack()
	if last == 0 { // its backup has gone too
		lost.loseBackup()
	}
	for range 3 { // it never restores its own backup
		lost.backUp()
		promoted.backUp()
		r.restore(lost, promoted)
		r.restore(promoted, lost)
	}
	return r, lost, promoted
}

func TestARegionThatReturnsOnSnapshotsRegainsItsOwnEvents(t *testing.T) {
	t.Parallel()
	r, lost, _ := returnOnSnapshots(t, 0)
	if len(idsOf(lost)) != 1 {
		t.Error("the standby lacks its own event")
	}
	r.acceptLoss()
	r.expectAfterSwitch(lost, "auths", 1)
}

func TestARegionThatReturnsOnSnapshotsClosesNoGap(t *testing.T) {
	t.Parallel()
	r, lost, promoted := returnOnSnapshots(t, 1)
	if r.isOK(promoted, "auths") || lost.Map.Coverage.GapsEnd() == 0 {
		t.Error("a region doesn't know that it lacks the last event")
	}
}

func TestARegionWhoseBackupWentBackWithItClosesNoGap(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	goBack := lost.Snapshot()
	former, _, err := lost.store.Get(t.Context(), manifestName)
	r.wait(time.Hour)
	r.follow()
	r.send("auth", 0)
	r.promote(promoted, true)
	r.wait(time.Minute)
	goBack()
	must.Succeed(t, errors.Join(err, lost.store.Put(t.Context(), manifestName, former)))
	lost.backUp()
	if r.restore(promoted, lost); r.isOK(promoted, "auths") {
		t.Error("the feature is ok without the last event")
	}
}

func TestARegionThatListsNoBreaksRegainsItsOwnEvents(t *testing.T) {
	t.Parallel()
	if _, lost, _ := returnOnSnapshots(t, 0, (*site).listNoBreaks); len(idsOf(lost)) != 1 {
		t.Error("the standby lacks its own event")
	}
}

func TestAStandbyKeepsItsZoneRulesWhileItFollowsTheLastRelease(t *testing.T) {
	t.Parallel()
	defs := definitionsOf("", "{name: today, events: auth, by: card, window: day, timezone: Europe/London}")
	calendar := defs.Features[0].Calendar
	calendar.Offsets = []feature.Offset{calendar.Offsets[0]} // as if 0.4 had known of no summer time
	r, source, standby := twoRegions(t, defs)
	r.follow()
	r.demote(source)
	source.backUp()
	source.rewriteAsRelease4()
	r.restore(standby, source)
	if r.promote(standby, false); r.active != standby || !standby.Map.Features.Matches(defs) {
		t.Error("the switch was refused, or the calendar has changed")
	}
}
