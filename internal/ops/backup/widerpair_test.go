package backup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature/featurefile"
)

// growFile adds a field to all later feature files. The first label comes with few or many filters by a short or a long list.
func (p *pair) growFile() {
	field := []string{"shop", "bin", "merchant", "country"}[p.rng.IntN(4)]
	kind := []string{"key", "integer", "label"}[p.rng.IntN(3)]
	if strings.Contains(p.fields, field) {
		return
	}
	p.fields += fmt.Sprintf(", %s: %s", field, kind)
	if p.note("%s: %s", field, kind); kind != "label" || p.features != nil {
		return
	}
	values := []int{2, 100}[p.rng.IntN(2)]
	p.features = filtersBy(field, []int{2, 10}[p.rng.IntN(2)], values)
	p.note("%d filters of %d values", len(p.features), values)
}

// foundStandby gives a standby that has yet to restore anything its source's present feature file.
func (p *pair) foundStandby() {
	defs, tooLong := featurefile.Parse("test", []byte(p.active.Map.Features.File()))
	if standby := p.standby(); standby.Map.Version == 0 && tooLong == nil {
		standby.Map.Features = defs
	}
}

// applySlowly lets commands run during the backfill.
func (p *pair) applySlowly() {
	p.beginBackfill(p.active, p.anyDefinitions())
	for range 1 + p.rng.IntN(3) {
		p.do("meanwhile back up", func() { p.active.backUp() })
		if p.rng.IntN(2) == 0 {
			p.do("meanwhile restore", func() { p.restore(p.standby(), p.active) })
		}
	}
	p.endBackfill(p.active)
}

// loseRegion forces a promotion, and lets the new active region go on alone before the old one's commands run again.
func (p *pair) loseRegion() {
	lost := p.active
	p.promote(p.standby(), true)
	for range p.rng.IntN(5) {
		switch p.rng.IntN(3) {
		case 0:
			p.step("alone send", p.sendAny)
		case 1:
			p.step("alone apply", func() { p.apply(p.active, p.anyDefinitions()) })
		default:
			p.step("alone accept loss", p.acceptAndForgetLoss)
		}
	}
	p.doHarmlessly("return", func() {
		p.active.backUp()
		lost.backUp()
		p.restore(lost, p.active)
		if lost.Map.Coverage.Standby == nil {
			p.fail("both regions are active")
		}
	})
}

// chooseRolls leaves some kinds of step out of a history, so that a common failure doesn't hide the rare ones.
func (p *pair) chooseRolls() { p.rolls = p.rng.Perm(pairRolls + 8)[:12] }

func (p *pair) anyWiderStep() {
	switch roll := p.rolls[p.rng.IntN(len(p.rolls))]; {
	case roll < pairRolls:
		p.stepFor(roll)
	case roll < pairRolls+2:
		p.do("grow", func() { p.growFile(); p.apply(p.active, p.anyDefinitions()) })
	case roll < pairRolls+5:
		p.do("found", p.foundStandby)
	case roll < pairRolls+7:
		p.do("apply slowly", p.applySlowly)
	case p.standby().Map.Coverage.Standby.AsOf != 0:
		p.do("lose the region", p.loseRegion)
	}
}

func TestAPairOfRegionsOutlastsLostRegionsSlowBackfillsAndAnyFeatureFile(t *testing.T) {
	for seed := range seedCount(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, rand.NewPCG(seed, 1))
			p.chooseRolls()
			for range 60 {
				p.anyWiderStep()
			}
			p.settle()
		})
	}
}
