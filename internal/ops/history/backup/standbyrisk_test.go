package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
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
