package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/model/version"
)

// spends returns the spend of each of a group's keys, which the ledger checks too.
func (w *world) spends(c *caller, g *group) (values []answer.Value) {
	for key := range keysPerField {
		w.traffic.read(c, g, [keyFields]int{key, key}, func(r *request) {
			values = append(values, r.Values.At(spend), r.Values.At(featuresPerKey+spend))
		})
	}
	w.mustAwait("the reads", func() bool { return len(values) == keysPerField*keyFields })
	return values
}

func TestValuesAreStaleAfterAnAcceptedRiskUntilTheirWindowsHavePassed(t *testing.T) {
	t.Parallel()
	for _, active := range []version.Cluster{version.Second, version.Third} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Shards: 1, Risks: true, Active: active})
		w.gentle = false
		w.traffic.sendTraffic(w.Now() + 25*time.Second)
		w.Run(15 * time.Second)
		kept := w.Now()
		w.Run(10 * time.Second)
		_, lost := w.loseOnlyCopy()
		for _, v := range w.spends(w.reader, lost[0]) { // it hears of no map
			if v.Status == answer.OK {
				t.Errorf("a caller with an earlier map reads %+v", v)
			}
		}
		for _, v := range w.spends(w.callers[0], lost[0]) {
			if v.Status != answer.Stale || v.Age > w.Now()-kept {
				t.Errorf("at cluster version %d, a spend is %+v", active, v)
			}
		}
		w.awaitHealth("after the return")
		w.saboteur.leap(3 * time.Hour)
		w.Run(3 * time.Second)
		w.traffic.mustRecord(t, w.callers[0])
	}
}

func TestALossFlagsOtherShardsKeysOnlyInLaterFeatures(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Risks: true}))
	x.Run(5 * time.Second)
	var home []*machine
	for _, id := range x.homeSeats(t) {
		home = append(home, x.machines[id-1])
	}
	x.gentle = false
	x.operator.accept(home[0], home...)
	x.mustAwait("the end of the regaining", x.resharded)
	got := x.figures()
	if got[0].Status != answer.Stale || got[0].Value != 31 || got[1] != (answer.Value{Status: answer.OK, Value: 63}) {
		t.Errorf("the card's and the device's spends are %+v", got[:2])
	}
	if x.operator.rekey(2); x.figures()[1].Status != answer.Stale {
		t.Errorf("under its new key, the device's spend is %+v", x.figures()[1])
	}
}

func TestATakerThatLosesItsDisksInTheLastStepRegainsItsGiversRows(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.reach(routing.Leaving)
	takers := r.holders(r.taker)
	r.saboteur.loseDisks(takers...)
	r.release()
	r.operator.accept(takers[0])
	r.finish()
	if got := r.readCard(r.caller()); got.Status != answer.Stale || got.Value != 1 {
		t.Errorf("the card reads %+v", got)
	}
}

func TestALossOutlastsTheMapsThatRecordedIt(t *testing.T) {
	t.Parallel()
	r := &resharding{world: calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 1, Risks: true}), t: t}
	r.gentle, r.group = false, r.ledger.addGroup()
	r.operator.moveControl(4, 5, 6)
	r.store()
	older, control, holders := r.copyDisksOf(cluster.Control), r.holders(cluster.Control), r.holders(0)
	r.operator.accept(holders[0], holders...)
	for _, m := range r.machines {
		m.cutPower()
	}
	for i, m := range control {
		m.disk = older[i]
		m.start()
	}
	control[2].kill()
	r.operator.accept(control[0])
	r.awaitHealth("after the resume")
	if got := r.readCard(r.caller()); got.Status != answer.Stale {
		t.Errorf("the card reads %+v", got)
	}
	r.group.forfeit()
}

// Its giver still has every row, so the loss flags none of the moving keys.
func TestRuleATakerThatLosesItsDisksIsNotReadUntilItHasTheRowsAgain(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.reach(routing.Switched)
	for wait := time.Duration(0); wait < 10*time.Second; wait += 100 * time.Millisecond {
		r.After(wait, func() { r.traffic.read(r.caller(), r.group, [keyFields]int{}, nil) })
	}
	r.acceptLossOf(r.taker)
}
