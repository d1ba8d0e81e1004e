package backup

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
)

func (r *regions) acceptRisk(s *site) {
	r.wait(time.Minute)
	s.EditMap(func(m *cluster.Map) {
		m.Upcoming = m.Features.Renewed(0, nil)
		m.AddLoss(0, cluster.Unproven, r.now())
		m.Features, m.Upcoming = m.Upcoming, nil
	})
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

func TestKnownBugAChainedStandbyKeepsTheGapOfItsRisk(t *testing.T) {
	var broken error
	if _, _, third := chainWithARisk(t); third.Map.HasOpenLoss() {
		broken = errors.New("the gap is open, though it has every event again")
	}
	knownbug.Shows(t, "only the active cluster's backup closes a standby's loss", broken)
}
