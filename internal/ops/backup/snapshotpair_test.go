package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// loseRegionToSnapshots forces a promotion, and brings the old region back on disks from before its last backup round.
func (p *pair) loseRegionToSnapshots() {
	lost, other := p.active, p.standby()
	goBack := lost.Snapshot()
	maybe := func(what string, step func()) {
		if p.rng.IntN(2) == 0 {
			p.step(what, step)
		}
	}
	p.step("then send and back up", func() { p.sendAny(); lost.backUp() })
	maybe("then restore", func() { p.restore(other, lost) })
	maybe("then restore back", func() { other.backUp(); p.restore(lost, other) })
	maybe("then send", p.sendAny)
	p.step("then force", func() { p.promote(other, true) })
	maybe("alone send", p.sendAny)
	maybe("alone back up", func() { other.backUp() })
	goBack()
	p.hiddenLoss = true
	maybe("first restore", func() { p.restore(lost, other) })
	maybe("first restore its own", func() { p.restore(lost, lost) })
	p.do("return", func() { lost.backUp() })
	maybe("restore its own", func() { p.restore(lost, lost) })
	if p.rng.IntN(3) == 0 {
		p.do("killed restore", func() { other.backUp(); killedRestore(lost, other, 1+p.rng.IntN(6)) })
		p.do("force back", func() { p.demote(other); p.promote(lost, true) })
	}
}

// acceptKnownLoss lets the regions learn what was lost, after which no step may flag it again.
func (p *pair) acceptKnownLoss() {
	p.do("learn", func() { p.exchange(); p.exchange() })
	p.do("accept loss", p.acceptAndForgetLoss)
	p.hiddenLoss = false
}

func TestAPairOfRegionsOutlastsSnapshotsAroundForcedPromotions(t *testing.T) {
	seeds := []uint64{36} // in which a region goes back twice before the other hears of it
	for seed := range seedCount(t) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, rand.NewPCG(seed, 2))
			p.exchange()
			for range 2 + seed%16 {
				if p.rng.IntN(4) == 0 && p.mayForce(p.standby()) {
					p.do("snapshot", p.loseRegionToSnapshots)
				} else {
					p.anyStep()
				}
			}
			p.acceptKnownLoss()
			p.settle()
		})
	}
}
