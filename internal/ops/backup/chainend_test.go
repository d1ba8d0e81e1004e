package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
)

func TestTheEndOfAChainClosesItsGapOnlyIfTheMiddleHasRegainedAll(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"returns whole", "accepts a risk", "returns on snapshots", "is given up in the middle", "has its risk accepted there"} {
		r := newRegions(t, 3)
		lost, middle, promoted := r.sites[0], r.sites[1], r.sites[2]
		r.follow()
		goBack := lost.Snapshot()
		r.send("auth", 0)
		r.follow()
		r.send("auth", 0)
		r.promote(promoted, true)
		r.wait(time.Minute)
		r.passOn(promoted, middle)
		switch outcome {
		case "accepts a risk":
			r.acceptRisk(lost)
			r.endBackfill(lost)
		case "returns on snapshots":
			goBack()
		case "has its risk accepted there":
			r.loseLog(lost, goBack)
			r.passOn(middle, lost, middle, lost, middle)
			fallthrough
		case "is given up in the middle":
			middle.expectRefusalToCloseGaps()
		}
		for range 3 {
			r.passOn(promoted, middle, lost, middle, promoted)
		}
		if closed := promoted.Map.Coverage.GapsEnd() == 0; closed != (outcome == "returns whole" || outcome == "is given up in the middle") || closed && len(promoted.Distinct()) != 2 {
			t.Errorf("if the lost region %s, the promoted one has %d events and the gaps %+v", outcome, len(promoted.Distinct()), promoted.Map.Coverage.Gaps)
		}
	}
}

// passOn has each region restore the one before it.
func (r *regions) passOn(path ...*site) {
	for i, from := range path[:len(path)-1] {
		from.backUp()
		r.restore(path[i+1], from)
	}
}

func TestAStandbyAcceptsNoLossForTheActiveCluster(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 3)
	lost, standby, promoted := r.sites[0], r.sites[1], r.sites[2]
	r.exchange()
	goBack := lost.Snapshot()
	r.send("auth", 0)
	r.promote(promoted, true)
	r.loseLog(lost, goBack)
	r.passOn(promoted, standby, lost, standby, lost, standby)
	standby.expectRefusalToCloseGaps()
	r.passOn(standby, lost, promoted)
	if promoted.Map.Coverage.GapsEnd() == 0 && len(promoted.Distinct()) == 0 {
		t.Error("its gap has closed without the event")
	}
}

func (s *site) expectRefusalToCloseGaps() {
	s.t.Helper()
	for _, note := range []control.Note{{}, {Imported: true}} {
		if _, err := s.Client.TakeNote(s.t.Context(), note, s.Map.Features.Version); !strings.Contains(fmt.Sprint(err), "this is a standby") {
			s.t.Errorf("a standby that is told to close its gaps says %v", err)
		}
	}
}
