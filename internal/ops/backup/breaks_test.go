package backup

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

func (s *site) loseBackup() {
	must.Succeed(s.t, os.RemoveAll(s.dir))
	s.beginsAnew = true
}

// listNoBreaks leaves the coverage as cluster version 2 had it.
func (s *site) listNoBreaks() {
	s.Breaks = nil
	s.EditMap(func(m *cluster.Map) {
		m.Coverage = m.Coverage.Clone()
		m.Coverage.ListsBreaks, m.Coverage.Breaks, m.Coverage.UpgradedAt = false, nil, 0
		for i := range m.Coverage.Gaps {
			m.Coverage.Gaps[i].Replaced = false
		}
	})
}

func (s *site) finishUpgrade() {
	s.EditMap(func(m *cluster.Map) {
		m.Coverage = m.Coverage.Clone()
		m.Coverage.BeginListingBreaks(s.Now())
	})
}

// cutPower gives a cluster a break in which it loses nothing.
func (r *regions) cutPower(s *site) {
	goBack := s.Snapshot()
	r.wait(time.Minute)
	goBack()
	r.wait(time.Minute)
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
	lost.listNoBreaks()
	lost.EditMap(func(m *cluster.Map) { m.Coverage.Own = region.Own{} })
	r.demote(promoted)
	promoted.backUp()
	r.restore(lost, promoted)
	if r.promote(lost, false); r.active != lost || r.isOK(lost, "auths") || len(idsOf(lost)) != 1 {
		t.Errorf("got %v and %+v", idsOf(lost), lost.Map.Coverage)
	}
}

func TestARegionThatAnEarlierReleasePromotedTrustsNoNewBackup(t *testing.T) {
	for name, upgrades := range map[string]bool{"before it is upgraded": false, "afterwards": true} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			if promoted.listNoBreaks(); upgrades {
				promoted.finishUpgrade()
			}
			lost.loseBackup()
			lost.backUp() // while it is active, which mustn't move the gap's start past its break
			r.wait(time.Minute)
			lost.backUp()
			r.restore(promoted, lost)
			r.demote(lost)
			lost.backUp()
			if r.restore(promoted, lost); r.isOK(promoted, "auths") {
				t.Error("the feature is ok without the last event")
			}
		})
	}
}

func TestTheFinalBackupOfARegionThatListedNoBreaksClosesNoGap(t *testing.T) {
	for name, upgrades := range map[string]bool{"before it is upgraded": false, "afterwards": true} {
		t.Run(name, func(t *testing.T) {
			r, lost, promoted := lostAfterASnapshot(t)
			if lost.listNoBreaks(); upgrades {
				lost.finishUpgrade()
			}
			lost.loseBackup()
			r.demote(lost)
			if lost.backUp(); !upgrades {
				lost.rewriteAsRelease4()
			}
			if r.restore(promoted, lost); promoted.Map.Coverage.GapsEnd() == 0 {
				t.Error("the gap has closed without the last event")
			}
		})
	}
}

func TestAPowerCutFlagsNothingAndSparesALaterPromotion(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.exchange()
	r.cutPower(first)
	r.cutPower(second)
	if r.expectRest(); !r.isOK(first, "auths") {
		r.fail("a power cut has flagged the feature")
	}
	r.send("auth", 0)
	r.promote(second, true)
	if r.expectRest(); !r.isOK(second, "auths") || len(idsOf(second)) != 2 {
		r.fail("the final backup hasn't closed the gap")
	}
}

func TestAReplacedRegionThatHasRebootedLeavesItsGapToTheOperator(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.send("auth", 0)
	r.promote(second, true)
	r.cutPower(first)
	if r.expectRest(); r.isOK(second, "auths") || !second.Map.Coverage.GapOf(first.Map.ID).Broken {
		r.fail("it takes a rebooted region's word")
	}
	r.acceptLoss()
	r.expectAfterSwitch(first, "auths", 1)
}

func TestAGapThatIsLeftToTheOperatorStillPassesWithTime(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	r.expectRest()
	r.wait(32 * day)
	r.cutPower(lost)
	r.expectRest()
	r.expectAfterSwitch(lost, "auths", 1)
	r.expectAfterSwitch(promoted, "auths", 1)
}

func TestAClaimClosesNoGapThatTheFinalBackupLeftOpen(t *testing.T) {
	r, lost, promoted := lostAfterASnapshot(t)
	r.expectRest()
	for _, next := range []*site{lost, promoted} {
		r.demote(r.active)
		r.exchange()
		if r.promote(next, false); r.active != next || r.isOK(next, "auths") {
			r.fail("the switch was refused, or has closed the gap")
		}
	}
}

func TestAnOvertakenRegionsBackupVouchesForNothingAfterItsBreak(t *testing.T) {
	r, lost, _ := lostAfterASnapshot(t)
	unmarked := lost.elsewhere()
	unmarked.backUp()
	mark := must.Get(readMark(t.Context(), unmarked.store, must.Get(openBackup(t.Context(), unmarked.store)).ID))
	must.Succeed(t, mark.replace(t.Context(), unmarked.store, r.active.Map.Coverage.Promotion(r.active.Map.ID)))
	r.step("restore its own", func() { r.restore(lost, unmarked) })
	if lost.Map.Coverage.HasUntil(0) > r.now()-time.Hour.Milliseconds() {
		r.fail("its values' age hides the events that it lacks")
	}
}

func TestAStandbyThatHasForgottenItsWholeTermVouchesForNothing(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	goBack := second.Snapshot()
	r.expectAfterSwitch(second, "auths", 0)
	r.exchange()
	goBack()
	if r.restore(second, first); second.Map.Coverage.HasUntil(0) != 0 || second.Map.Coverage.AwaitsFinalBackup(second.Map.ID) {
		r.fail("it takes itself for a region that was demoted")
	}
}

// goneBack returns a lone cluster that has lost a backed-up event, and one that no backup has.
func goneBack(t *testing.T, prepare func(*site)) (*regions, *site) {
	r, s, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	prepare(s)
	r.send("auth", 0)
	s.backUp()
	goBack := s.Snapshot()
	r.wait(time.Hour)
	r.send("auth", 0)
	s.backUp()
	r.send("auth", 0)
	r.wait(time.Minute)
	goBack()
	return r, s
}

func TestALostRoundFlagsItsClusterUntilTheLossIsAccepted(t *testing.T) {
	clusters := map[string]func(*site){
		"that lists breaks":         func(*site) {},
		"whose map lacks the break": func(s *site) { s.KeepsBreaks = true },
		"that lists none":           (*site).listNoBreaks,
	}
	finders := map[string]func(*regions, *site){
		"a backup":  func(_ *regions, s *site) { s.backUp() },
		"a restore": func(r *regions, s *site) { r.restore(s, s) },
		"a backup after an upgrade": func(_ *regions, s *site) {
			if !s.Map.Coverage.ListsBreaks {
				s.finishUpgrade()
			}
			s.backUp()
		},
	}
	for kind, prepare := range clusters {
		for finder, find := range finders {
			t.Run(finder+" of a cluster "+kind, func(t *testing.T) {
				t.Parallel()
				r, s := goneBack(t, prepare)
				if find(r, s); s.Map.Coverage.HasUntil(0) > r.now()-time.Hour.Milliseconds() {
					r.fail("it vouches for the events that it has lost")
				}
				if r.restore(s, s); r.isOK(s, "auths") || len(idsOf(s)) != 2 {
					r.fail("the restore hasn't left it flagged, with the backup's events")
				}
				r.acceptLoss()
				r.cutPower(s)
				s.backUp()
				if r.restore(s, s); !r.isOK(s, "auths") {
					r.fail("the loss is flagged again")
				}
			})
		}
	}
}

func TestABackupKeepsTheGapOfALostRoundThatItsClusterCouldNotNote(t *testing.T) {
	t.Parallel()
	r, s := goneBack(t, func(*site) {})
	untold := s.Map
	s.backUp()
	s.EditMap(func(m *cluster.Map) { m.Coverage = untold.Coverage })
	if report := s.backUp(); !report.HasGap || r.isOK(s, "auths") {
		t.Errorf("got %+v", report)
	}
}

func TestOneShardsAcceptedRiskHidesNoOtherShardsLostRound(t *testing.T) {
	t.Parallel()
	r, s := goneBack(t, func(*site) {})
	s.EditMap(func(m *cluster.Map) { m.Version += 100 })
	r.acceptRisk(s)
	s.backUp()
	if !slices.ContainsFunc(s.Map.Coverage.Gaps, func(g region.Gap) bool { return g.IsLostRoundOf(s.Map.ID) }) {
		r.fail("only the first shard's keys are flagged")
	}
}

func TestAnOlderMapWithoutABreakFlagsNothing(t *testing.T) {
	t.Parallel()
	r, s, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	s.backUp()
	behind := s.Map
	s.EditMap(func(*cluster.Map) {})
	s.backUp()
	s.Map = behind
	if s.backUp(); !r.isOK(s, "auths") {
		r.fail("a node that is behind has flagged its cluster")
	}
}

func TestAFinalBackupHasTheBreaksThatItsMapLacks(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := lost.Snapshot()
	r.send("auth", 0)
	r.promote(promoted, true)
	lost.KeepsBreaks = true
	goBack()
	lost.backUp()
	if r.restore(promoted, lost); r.isOK(promoted, "auths") {
		t.Error("the feature is ok without the last event")
	}
}

func TestARestoreWaitsForABreakBeforeItPassesOverItsOwnEvents(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := lost.Snapshot()
	r.send("auth", 0)
	r.follow()
	r.promote(promoted, true)
	promoted.backUp()
	lost.KeepsBreaks = true
	goBack()
	lost.BreaksRead = lost.ReportBreaks
	if r.restore(lost, promoted); len(idsOf(lost)) != 1 {
		t.Error("the standby lacks its own event")
	}
}

func TestAStandbyFindsThatItsSourceWentBackAndLostItsBackup(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := source.Snapshot()
	r.wait(time.Hour)
	r.send("auth", 0)
	r.follow()
	r.send("auth", 0)
	r.wait(time.Minute)
	goBack()
	source.loseBackup()
	for range 3 {
		r.passOn(source, r.sites[1], source)
	}
	if r.isOK(source, "auths") || len(idsOf(source)) != 1 {
		t.Errorf("that the feature is ok is %v, with %d events of 2", r.isOK(source, "auths"), len(idsOf(source)))
	}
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
