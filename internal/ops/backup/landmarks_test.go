package backup

import (
	"errors"
	"os"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func (s *site) loseBackup() {
	must.Succeed(s.t, os.RemoveAll(s.dir))
	s.EditMap(func(m *cluster.Map) { m.Coverage.Own.Places = nil })
}

func TestANewBackupOfARegionOnSnapshotsClosesNoGap(t *testing.T) {
	for name, first := range map[string]func(r *regions, lost *site){
		"demoted at once":          func(*regions, *site) {},
		"with its events regained": func(r *regions, lost *site) { r.active.backUp(); r.restore(lost, r.active) },
		"with a later event": func(r *regions, lost *site) {
			lost.record(1, -lost.Ahead)
			lost.backUp()
			r.restore(r.active, lost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			lost.loseBackup()
			first(r, lost)
			r.demote(lost)
			lost.backUp()
			if r.restore(promoted, lost); r.isOK(promoted, "auths") {
				t.Error("the feature is ok without the last event")
			}
			r.expectRest()
			r.acceptLoss()
			r.expectAfterSwitch(lost, "auths", len(idsOf(promoted)))
		})
	}
}

func TestARegionOnSnapshotsKeepsTheGapWithoutAnyBackupOfItsOwn(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	lost.loseBackup()
	lost.EditMap(func(m *cluster.Map) { m.Active, m.Coverage.Own = version.First, region.Own{} })
	r.demote(promoted)
	promoted.backUp()
	r.restore(lost, promoted)
	if r.promote(lost, false); r.active != lost || r.isOK(lost, "auths") || len(idsOf(lost)) != 1 {
		t.Errorf("got %v and %+v", idsOf(lost), lost.Map.Coverage)
	}
}

func TestKnownBugARegionThatTheLastReleasePromotedTrustsANewBackup(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	promoted.Map.Coverage.Gaps[0].Last = region.Landmark{}
	lost.loseBackup()
	r.demote(lost)
	lost.backUp()
	var broken error
	if r.restore(promoted, lost); r.isOK(promoted, "auths") {
		broken = errors.New("the feature is ok without the last event")
	}
	knownbug.Shows(t, "release 0.4 keeps no landmark", broken)
}

func TestKnownBugABackupOfTheLastReleaseTellsOfNoRollback(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	r.demote(lost)
	lost.backUp()
	lost.rewriteAsRelease4()
	lost.dropFromManifest("rollbacks", "lost")
	var broken error
	if r.restore(promoted, lost); promoted.Map.Coverage.GapsEnd() == 0 && len(promoted.Distinct()) < 2 {
		broken = errors.New("the gap has closed without the last event")
	}
	knownbug.Shows(t, "release 0.4 notes no rollback in its backup", broken)
}

func TestAStandbyOnSnapshotsRegainsItsLastTermWithoutItsBackup(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := second.Snapshot()
	r.expectAfterSwitch(second, "auths", 0)
	r.send("auth", 0)
	r.expectAfterSwitch(first, "auths", 1)
	goBack()
	second.loseBackup()
	r.expectAfterSwitch(second, "auths", 1)
}

func TestANewBackupOfASoundRegionClosesItsGap(t *testing.T) {
	for name, expires := range map[string]bool{"with its last event": false, "once that has expired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAnHour))
			r.send("auth", 0)
			r.exchange()
			r.promote(promoted, true)
			if lost.loseBackup(); expires {
				r.wait(3 * day)
				lost.Expire()
			}
			if r.expectRest(); promoted.Map.Coverage.GapsEnd() != 0 || lost.Map.Coverage.Positions.From != 0 {
				r.fail("it is taken to have gone back")
			}
		})
	}
}
