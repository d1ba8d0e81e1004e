package backup

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

// A pair is two regions whose features change, whose logs expire, and whose commands are killed.
type pair struct {
	*regions
	rng  *rand.Rand
	sent []sentEvent // but for those whose loss was accepted

	fields   string       // that every feature file declares
	features []string     // that every one has
	accepted *feature.Set // the last one that wasn't refused
	rolls    []int        // the only ones that anyWiderStep makes

	hiddenLoss bool // a region has gone back, and the active one may have yet to learn what that lost

	afterStep func() // a further check, if it isn't nil
}

type sentEvent struct {
	id, eventType string
	time, ackedAt int64
}

func newPair(t *testing.T, random rand.Source) *pair {
	p := &pair{regions: newRegions(t, 2), rng: rand.New(random), fields: ", till: key"}
	p.wait(time.Until(time.Now().Truncate(day).Add(day + 30*time.Minute))) // so that buckets end alike in every run
	p.active.Map.Features = p.anyDefinitions()
	t.Cleanup(func() {
		for _, s := range p.sites {
			t.Logf("%s: %.4000s", s.Map.ID, must.Get(json.Marshal(s.Map.Features)))
		}
	})
	return p
}

func (p *pair) standby() *site { return p.sites[1-slices.Index(p.sites, p.active)] }

func (p *pair) note(format string, args ...any) {
	p.story = append(p.story, fmt.Sprintf(format, args...))
}

func (p *pair) anyDefinitions() *feature.Set {
	var features []string
	for _, i := range p.rng.Perm(4)[:1+p.rng.IntN(2)] {
		rule := []string{"events: auth, by: card", "events: auth, by: till", "events: login, by: card", "events: [login, refund], by: till"}[i]
		features = append(features, fmt.Sprintf("{name: f%d, %s, window: %s}", i, rule, []string{"1h", "3d", "30d"}[p.rng.IntN(3)]))
	}
	p.note("%s", features)
	defs := definitionsOf(p.fields, append(features, p.features...)...)
	if _, refusal := control.ChangeFeatures(p.active.Map, defs); refusal != nil && p.features != nil {
		p.note("refused as too large")
		return p.accepted
	}
	p.accepted = defs
	return defs
}

func (p *pair) sendAny() {
	defs := p.active.Map.Features
	eventType, age := defs.Types[p.rng.IntN(len(defs.Types))], p.rng.Int64N(defs.Reach())*p.rng.Int64N(2)
	id := p.send(eventType, time.Duration(age)*time.Millisecond)
	p.sent = append(p.sent, sentEvent{id, eventType, p.now() - age - feature.Second, p.now()})
}

func (p *pair) okFeatures() (names []string) {
	for _, f := range p.active.Map.Features.Features {
		if p.isOK(p.active, f.Name) {
			names = append(names, f.Name)
		}
	}
	return names
}

// do takes a step, after which no cluster may vouch for an event that it lacks.
func (p *pair) do(what string, step func()) {
	if p.step(what, step); p.afterStep != nil {
		p.afterStep()
	}
	for i, s := range p.sites {
		has := idsOf(s)
		for _, f := range s.Map.Features.Features {
			start := f.WindowStart(p.now())
			for _, e := range p.sent {
				if f.Whole(p.now()) && e.time >= start && e.ackedAt <= s.Map.Coverage.HasUntil(start) && slices.Contains(f.Events, e.eventType) && !has[e.id] {
					p.fail(fmt.Sprintf("at %d, %s of cluster %d lacks %+v", p.now(), f.Name, i, e))
				}
			}
		}
	}
}

// doHarmlessly is do for a step that must flag nothing in the region that callers reach.
func (p *pair) doHarmlessly(what string, step func()) {
	before, known := p.okFeatures(), p.active.Map.Coverage
	p.do(what, step)
	if s, m := p.active, p.active.Map; p.hiddenLoss { // only the gap of a rollback that is news may flag anything
		s.EditMap(func(m *cluster.Map) {
			m.Coverage.Gaps = slices.DeleteFunc(slices.Clone(m.Coverage.Gaps), func(g region.Gap) bool {
				return strings.Contains(g.Cluster, "@") && known.GapOf(g.Cluster).Until == 0
			})
		})
		defer func() { s.Map = m }()
	}
	if !hasAll(p.okFeatures(), before) {
		p.fail(fmt.Sprintf("at %d, only %s of %s are still ok", p.now(), p.okFeatures(), before))
	}
}

func windowsOf(s *site) map[string]int64 {
	windows := map[string]int64{}
	for _, f := range s.Map.Features.Features {
		windows[f.Name] = f.Window
	}
	return windows
}

func (p *pair) switchOver() {
	from, to := p.active, p.standby()
	p.demote(from)
	from.backUp()
	if settled := to.Map.Features; p.rng.IntN(2) == 0 && to.Map.Coverage.Standby.AsOf != 0 && !settled.Matches(from.Map.Features) && keepsAll(settled, from.Map.Features) {
		p.note("while keys move")
		to.EditMap(func(m *cluster.Map) {
			m.Features = settled.Resharded(m.Ranges(), m.Ranges().Spread([]cluster.ShardID{0, 1}))
		})
		killedRestore(to, from, 12) // it waits, if it has a gap to note
		if to.Map.Coverage.Standby.Final {
			p.promote(to, false)
		}
		p.endBackfill(to)
	}
	p.restore(to, from)
	if p.promote(to, false); p.active != to {
		p.fail("the switch was refused")
	}
	if !maps.Equal(windowsOf(to), windowsOf(from)) {
		p.fail("the switch changed the features")
	}
}

func (p *pair) forgetLoss() {
	has := idsOf(p.active)
	p.sent = slices.DeleteFunc(p.sent, func(e sentEvent) bool { return !has[e.id] })
}

func (p *pair) acceptAndForgetLoss() {
	p.forgetLoss()
	p.acceptLoss()
}

const pairRolls = 24

func (p *pair) anyStep() { p.stepFor(p.rng.IntN(pairRolls)) }

func (p *pair) stepFor(roll int) {
	active, standby := p.active, p.standby()
	switch {
	case roll < 5:
		p.do("send", p.sendAny)
	case roll < 8:
		p.do("apply", func() { p.apply(active, p.anyDefinitions()) })
	case roll < 11:
		p.do("back up", func() { active.backUp() })
	case roll < 13:
		p.do("restore", func() { p.restore(standby, active) })
	case roll < 15:
		p.do("killed restore", func() { killedRestore(standby, active, 1+p.rng.IntN(6)) })
	case roll < 17:
		p.doHarmlessly("restore back", func() { standby.backUp(); p.restore(active, standby) })
	case roll < 19:
		days := []int{1, 4, 20}[p.rng.IntN(3)]
		p.do(fmt.Sprintf("wait %d days", days), func() { p.wait(time.Duration(days) * day); active.Expire(); standby.Expire() })
	case roll < 20:
		p.do("accept loss", p.acceptAndForgetLoss)
	case roll < 21:
		p.doHarmlessly("go back", func() {
			p.forgetLoss() // the earlier ones only: its own backup has all that this step takes away
			goBack := active.Snapshot()
			p.sendAny()
			active.backUp()
			goBack()
			p.sendAny()
			p.restore(active, active)
			p.acceptLoss()
		})
	case roll < 23:
		p.doHarmlessly("switch", p.switchOver)
	case standby.Map.Coverage.Standby.AsOf != 0 && p.mayForce(standby):
		p.do("force", func() { p.promote(standby, true); active.backUp() })
	}
}

// settle requires that a few exchanges leave one region active, with no gap but one that a break has left to the operator.
func (p *pair) settle() {
	p.doHarmlessly("end", func() { p.exchange(); p.exchange(); p.exchange() })
	if p.standby().Map.Coverage.Standby == nil {
		p.fail("both regions are active")
	}
	if p.hasOnlyBrokenGaps() {
		p.do("accept loss", p.acceptAndForgetLoss)
		p.doHarmlessly("pass that on", func() { p.exchange(); p.exchange(); p.exchange() })
	}
	if echoed := p.exchange(); echoed > 0 || p.active.Map.Coverage.GapsEnd() != 0 {
		p.fail(fmt.Sprint("the regions haven't settled, and ", echoed, " events travel"))
	}
}

// hasOnlyBrokenGaps reports that each open gap is of a forced promotion past a region that has had a break since the gap began.
func (p *pair) hasOnlyBrokenGaps() bool {
	isBroken := func(g region.Gap) bool {
		return g.Broken && slices.ContainsFunc(p.sites, func(s *site) bool { return s.Map.ID == g.Source() && s.Map.Coverage.HasBrokenSince(g.AsOf) })
	}
	t := &p.active.Map.Coverage
	return t.GapsEnd() != 0 && !slices.ContainsFunc(t.Gaps, func(g region.Gap) bool { return g.Open() && !isBroken(g) })
}

func TestAPairOfRegionsIsNeverWrongAndPassesOnNoNeedlessFlag(t *testing.T) {
	seeds := []uint64{114, 173, 953, 1112, 1420} // in which a standby's own events have expired, or never reached its source
	seeds = append(seeds, 3199)                  // in which the entry that would show a rollback expires
	seeds = append(seeds, 35, 146)               // in which a forced promotion's gap has a break in it
	seeds = append(seeds, 92, 195)               // in which a backup reads the logs again for a longer window
	for seed := range seedCount(t) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, rand.NewPCG(seed, 0))
			for range 60 {
				p.anyStep()
			}
			p.settle()
		})
	}
}
