package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/testing/must"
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
		passOn := func(path ...*site) {
			for i, from := range path[:len(path)-1] {
				from.backUp()
				r.restore(path[i+1], from)
			}
		}
		passOn(promoted, middle)
		switch outcome {
		case "accepts a risk":
			r.acceptRisk(lost)
			r.endBackfill(lost)
		case "returns on snapshots":
			goBack()
		case "has its risk accepted there":
			r.loseLog(lost, goBack)
			passOn(middle, lost, middle, lost, middle)
			fallthrough
		case "is given up in the middle":
			must.Get(middle.Client.TakeNote(t.Context(), control.Note{}, middle.Map.Features.Version))
		}
		for range 3 {
			passOn(promoted, middle, lost, middle, promoted)
		}
		if closed := promoted.Map.Coverage.GapsEnd() == 0; closed != (outcome == "returns whole") || closed && len(promoted.Distinct()) != 2 {
			t.Errorf("if the lost region %s, the promoted one has %d events and the gaps %+v", outcome, len(promoted.Distinct()), promoted.Map.Coverage.Gaps)
		}
	}
}
