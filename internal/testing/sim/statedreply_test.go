package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/must"
)

func TestAReplyIsStatedUnlessAnotherCallMayHaveOverlappedIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		before, after time.Duration
		doubt         explain.Doubt
	}{
		{12 * time.Second, 12 * time.Second, ""},
		{8 * time.Second, 12 * time.Second, explain.Overlap},
		{12 * time.Second, 8 * time.Second, explain.Overlap},
	} {
		g := newGuestHouse(t, 1)
		g.pay("earlier", 1, 0)
		g.Run(c.before)
		query := g.cardsSpendNow()
		g.pay("scored", 10, 0)
		g.Run(c.after)
		g.pay("later", 100, 0)
		g.Run(time.Second)

		r := must.Get(g.explainAt(query))
		if r.Scored == nil || *r.Scored.Recounted != 11 || r.Scored.Doubt != c.doubt || (r.Reply == nil) == (c.doubt == "") {
			t.Errorf("with other events %v before and %v after, there are %+v and %+v", c.before, c.after, r.Scored, r.Reply)
		}
	}
}

// The same tombstone might have come from another cluster, after the reply.
func TestNoReplyIsStatedIfAnErasureOfItsKeyReachesIntoItsWindow(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.pay("erased", 1, 0)
	device := g.device
	g.eraseTheDevice()
	g.operator.awaitErasures()
	g.device = device
	g.Run(time.Minute)
	ofCard := g.cardsSpendNow()
	g.pay("scored", 10, 0)
	g.Run(time.Second)
	ofDevice := ofCard
	ofDevice.Feature = g.layout.Features.Features[featuresPerKey+spend].Name
	if card, device := must.Get(g.explainAt(ofCard)), must.Get(g.explainAt(ofDevice)); card.Reply == nil || device.Scored.Doubt != explain.Erased {
		t.Errorf("the card has %+v, and the device %+v", card.Scored, device.Scored)
	}
}
