package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A placing is a resharding whose card goes from giver to taker because its features get a place_by. Its attempts are strict.
type placing struct{ *resharding }

// beginPlacing returns when the understudies are filled, with one event stored. Calls still read from the giver.
func beginPlacing(t *testing.T) placing {
	t.Helper()
	needs.FullRun(t)
	t.Parallel()
	w := calm(t, newWorld(told(Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 2, Regroups: true}), burdened()))
	p := placing{&resharding{world: w, t: t, release: func() {}}}
	w.gentle = false
	atEnd(t, func() { w.network.hindered = nil })
	w.mustAwait("the split", w.resharded)
	w.operator.applyFeatures(w.operator.edited(placedByOneField))
	p.holdAt(func(defs *feature.Set) bool { return feature.MisfitsOf(defs).Moving() != nil })
	for p.giver == p.taker {
		w.ledger.someGroup().closed = true
		p.group = w.ledger.addGroup()
		b := new(event.Builder)
		w.traffic.setKeys(&request{group: p.group}, b)
		var e event.Event
		must.Succeed(t, e.Decode(b.Append(nil, w.hasher, event.Head{})))
		m := w.newestMap()
		p.giver, p.taker = m.ShardOf(m.Features.Features[attempts].Group.Route(&e)), m.ShardOf(e.Digest(0))
	}
	p.group.strict = true
	p.store()
	w.Run(3 * time.Second)
	return p
}

// holdAt goes on to the start of some version of the definitions, which then doesn't end.
func (p placing) holdAt(reached func(*feature.Set) bool) {
	p.t.Helper()
	p.release()
	if !p.RunUntil(func() bool { return reached(p.newestMap().Features) }, recoverWithin) {
		p.t.Fatalf("the map stays %s", p.newestMap().Encode())
	}
	p.release = p.network.hinderKind(hindrance{kind: message.RolloutKind})
}

func (p placing) switchSides() {
	p.holdAt(func(defs *feature.Set) bool { return defs.Features[attempts].Group.PlaceBy != "" })
}

// expect has a caller make an attempt, which must see all so far.
func (p placing) expect(c *caller, status answer.Status) {
	p.t.Helper()
	sent, b, head := p.attempt()
	got := p.traffic.call(c, sent, b, head).Values.At(attempts)
	if got.Status != status || got.Value != int64(len(p.group.attempts)) || (got.Reason == "") != (status == answer.OK) {
		p.t.Errorf("attempt %d saw %+v, want it %s", len(p.group.attempts), got, status)
	}
}

// callerOfGiver returns one whose events reach no other shard.
func (p placing) callerOfGiver() *caller {
	c := p.caller()
	c.reachOnly(p.holders(p.giver)...)
	return c
}

func TestRuleAttemptsOnBothSidesOfAChangeOfPlacementSeeEachOther(t *testing.T) {
	p := beginPlacing(t)
	early := p.caller()
	p.switchSides()
	late := p.caller()
	for _, m := range p.holders(p.taker) {
		early.connections[m.id-1].sentAt = p.Now() + 50*time.Millisecond
	}
	for _, m := range p.holders(p.giver) {
		late.connections[m.id-1].sentAt = p.Now() + 50*time.Millisecond
	}
	p.send(early)
	p.send(late)
	p.Run(time.Second)
}

func TestRuleAnAttemptThatOnlyTheFormerGroupHasIsSeenUntilItIsDelivered(t *testing.T) {
	p := beginPlacing(t)
	undo, early := p.hinderOffers(p.taker), p.callerOfGiver()
	p.expect(early, answer.OK)
	early.host.Kill()
	p.switchSides()
	p.expect(p.caller(), answer.OK)

	p.release()
	p.Run(5 * time.Second) // in which the former group would be dropped
	p.expect(p.caller(), answer.OK)
	undo()
	p.finish()
	p.expect(p.caller(), answer.OK)
}

func TestRuleAnAttemptThatOnlyTheNewGroupHasIsStaleDuringTheSwitch(t *testing.T) {
	p := beginPlacing(t)
	p.switchSides()
	c := p.caller()
	c.reachOnly(p.holders(p.taker)...)
	p.expect(c, answer.Stale)
}

// The former group's shard has logged the definitions that follow an accepted risk, and the new group's shard hasn't heard of them.
func TestRuleAnAcceptedRiskDuringTheSwitchHidesNoAttempt(t *testing.T) {
	p := beginPlacing(t)
	takers := p.holders(p.taker)
	others := slices.DeleteFunc(slices.Clone(p.machines), func(m *machine) bool { return slices.Contains(takers, m) })
	p.operator.moveControl(others[0].id, others[1].id, others[2].id)
	undo, early := p.hinderOffers(p.taker), p.callerOfGiver()
	p.expect(early, answer.OK)
	early.host.Kill()
	p.switchSides()

	late := p.caller()
	for _, m := range takers {
		defer cutLinks(m, "cut off", true, true, others)()
	}
	p.operator.changeMap(func(next *cluster.Map) { next.Upcoming = next.LatestFeatures().Renewed(0, nil) })
	p.Run(time.Second)
	sent, b, head := p.attempt()
	if got := p.traffic.call(late, sent, b, head).Values.At(attempts); got.Status == answer.OK {
		t.Errorf("attempt %d saw %+v", len(p.group.attempts), got)
	}
	undo()
}
