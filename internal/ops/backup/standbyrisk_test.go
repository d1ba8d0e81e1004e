package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/knownbug"
)

func (r *regions) acceptRisk(s *site) {
	r.wait(time.Minute)
	s.EditMap(func(m *cluster.Map) {
		m.Upcoming = m.Features.Renewed(0, nil)
		m.AddLoss(0, cluster.Unproven, r.now())
		m.Coverage.NoteBreaks(m.ID, region.Breaks{{From: region.Unproven, Until: r.now()}})
		m.Coverage.Fence = region.Fence{}
		m.Features, m.Upcoming = m.Upcoming, nil
	})
}

// loseLog has a cluster accept a risk that takes its log back to a snapshot.
func (r *regions) loseLog(s *site, goBack func()) {
	kept := s.Map
	goBack()
	s.Map = kept
	r.acceptRisk(s)
	r.endBackfill(s)
}

func TestABackupReportsTheGapOfAnAcceptedRisk(t *testing.T) {
	r, first, _ := following(t)
	before := first.backUp()
	r.acceptRisk(first)
	if after := first.backUp(); before.HasGap || !after.HasGap {
		t.Errorf("got %+v, and then %+v", before, after)
	}
}

func TestARiskThatAStandbyAcceptsFlagsNeitherRegion(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	loseDisks := standby.Snapshot()
	r.send("auth", 0)
	r.exchange()
	loseDisks()
	r.acceptRisk(standby)
	if r.exchange(); !r.isOK(source, "auths") {
		t.Error("the active cluster is flagged")
	}
	r.expectAfterSwitch(standby, "auths", 1)
}

func TestARiskThatALostRegionAcceptsFlagsBoth(t *testing.T) {
	t.Parallel()
	r, lost, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.promote(promoted, true)
	r.acceptRisk(lost)
	for range 3 {
		r.exchange()
	}
	if r.isOK(promoted, "auths") || !lost.Map.HasOpenLoss() {
		t.Error("a region doesn't know that it may lack the last events")
	}
}

func TestAStandbysRiskDoesNotFlagASourceThatIsPromotedAgain(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	r.acceptRisk(standby)
	r.wait(time.Minute)
	r.demote(source)
	source.backUp()
	r.promote(source, false)
	if r.exchange(); !r.isOK(source, "auths") {
		t.Error("the active cluster is flagged")
	}
	r.expectAfterSwitch(standby, "auths", 0)
}

// chainWithARisk returns three regions, of which the last has accepted a risk and restored the second again.
func chainWithARisk(t *testing.T) (r *regions, second, third *site) {
	t.Parallel()
	r = newRegions(t, 3)
	r.sites[0].Map.Features = definitionsOf("", authsOfAMonth)
	r.follow()
	r.acceptRisk(r.sites[2])
	r.follow()
	return r, r.sites[1], r.sites[2]
}

func TestAStandbysRiskDoesNotFlagTheStandbyThatItFollows(t *testing.T) {
	r, second, third := chainWithARisk(t)
	third.backUp()
	if r.restore(second, third); second.Map.Coverage.GapsEnd() != 0 {
		t.Error("it has taken the gap")
	}
}

func TestAChainedStandbyClosesTheGapOfItsRisk(t *testing.T) {
	if _, _, third := chainWithARisk(t); third.Map.HasOpenLoss() {
		t.Error("the gap is open, though it has every event again")
	}
}

func TestALossFromATermThatTheActiveRegionMissedFlagsBoth(t *testing.T) {
	r, first, second := following(t)
	r.step("force", func() { r.forceUnmarked(second) })
	r.active = first
	r.acceptRisk(second)
	r.step("demote", func() { r.demote(first); first.backUp() })
	r.step("promote", func() { r.promote(first, false); first.backUp() })
	r.restore(second, first)
	if r.expectRest(); first.Map.Coverage.GapsEnd() == 0 || !second.Map.HasOpenLoss() {
		r.fail("a region vouches for what the second took")
	}
	r.acceptLoss()
	r.exchange()
	r.acceptRisk(second)
	if r.expectRest(); first.Map.Coverage.GapsEnd() != 0 || second.Map.HasOpenLoss() {
		r.fail("a later risk flags a region")
	}
}

func TestAStandbyKeepsALossOfEventsThatTheActiveRegionLacks(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 3)
	lost, promoted, standby := r.sites[0], r.sites[1], r.sites[2]
	r.exchange()
	loseDisks := standby.Snapshot()
	r.step("record", r.record)
	r.step("force", func() { r.promote(promoted, true); promoted.backUp(); lost.backUp() })
	r.step("restore both", func() { r.restore(standby, promoted); r.restore(standby, lost) })
	r.loseLog(standby, loseDisks)
	r.step("restore", func() { promoted.backUp(); r.restore(standby, promoted) })
	if r.expectRest(); standby.Map.HasOpenLoss() {
		r.fail("the gap outlasts its cause")
	}
}

func TestAPromotedStandbysLossEndsWithItsSourcesFinalBackup(t *testing.T) {
	r, _, second := following(t)
	r.acceptRisk(second)
	r.step("force", func() { r.promote(second, true) })
	if second.Map.Coverage.HasUntil(0) > cluster.Unproven {
		r.fail("it vouches for what it may have lost")
	}
	if r.expectRest(); second.Map.Coverage.GapsEnd() != 0 {
		r.fail("the gap outlasts its cause")
	}
}

func TestLimitAFormerSourceThatIsForcedBackKeepsTheGapOfItsRisk(t *testing.T) {
	t.Parallel()
	r, first, second := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.expectAfterSwitch(second, "auths", 0)
	r.exchange()
	r.acceptRisk(first)
	r.promote(first, true)
	var broken error
	if r.expectRest(); first.Map.HasOpenLoss() {
		broken = errors.New("the gap is open, though it has every event again")
	}
	knownbug.Limit(t, "only a standby closes its own loss", broken, "the gap is open")
}

func TestALossThatTheFormerRegionLearnsOfLateFlagsBoth(t *testing.T) {
	t.Parallel()
	r, former, active := twoRegions(t, definitionsOf("", authsOfAMonth))
	learnLate := func(s *site) {
		r.wait(time.Minute)
		request := cluster.ChangeRequest{Version: s.Map.Features.Version, Account: &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven}}
		s.Map = control.Grant(s.Map, []cluster.ChangeRequest{request}, r.now())
		s.EditMap(func(m *cluster.Map) { m.Features, m.Upcoming = m.Upcoming, nil })
		r.endBackfill(s)
	}
	r.exchange()
	learnLate(active) // which has never taken events
	r.expectAfterSwitch(active, "auths", 0)
	learnLate(former)
	if r.expectRest(); r.isOK(active, "auths") || !former.Map.HasOpenLoss() {
		r.fail("a region vouches for events that may have reached no backup")
	}
	r.acceptLoss()
	r.expectAfterSwitch(former, "auths", 0)
}

func TestRegionsThatAcceptRisksNeverVouchForAnEventThatTheyLack(t *testing.T) {
	for seed := range seedCount(t) / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := newRegions(t, 3), rand.New(rand.NewPCG(seed, 1))
			empty := []func(){r.sites[0].Snapshot(), r.sites[1].Snapshot(), r.sites[2].Snapshot()}
			for range 150 {
				if i := rng.IntN(25); i < len(empty) && r.sites[i] != r.active {
					r.step(fmt.Sprint("risk ", i), func() { r.loseLog(r.sites[i], empty[i]) })
				}
				r.anyStep(rng)
			}
		})
	}
}
