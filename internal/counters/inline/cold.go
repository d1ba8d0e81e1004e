package inline

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// coldKeys is a worker's loading of absent records.
type coldKeys struct {
	*runs.Loader
	loading map[event.Hash][]event.Hash // by record, the keys whose queues wait for it
	awaited map[event.Hash]bool         // the loads of touches that wait; a touch that needs several could otherwise never have them all
	loads   int64
}

func tableOf(shape *record.Shape) runs.Table {
	if shape.IsMember() {
		return runs.Members
	}
	return runs.Keys
}

// sought says where an absent key or member may be.
func (w *worker) sought(t runs.Table, key event.Hash) runs.Sought {
	through := w.evicted.forgottenThrough
	if w.evicted.mayHave(key) {
		through = math.MaxUint64
	}
	return runs.Sought{Table: t, Key: key, Horizon: w.Horizon, Through: through}
}

// loadFor loads a group's own records in one batch. Those whose blocks are cached are resident before their touches
// are done, which so never wait in a queue. Nothing is evicted in between.
func (w *worker) loadFor(g *group) {
	before := w.cold.loads
	for i := range g.touches {
		t := &g.touches[i]
		t.provided = w.provide(t.Shape, t.Key) && t.Shape.Resettable == 0 // its record names the steps that a read needs
		for m := t.withMembers; m != 0; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			t.provided = w.provide(t.Shape.Members[bit], t.member(bit)) && t.provided
		}
	}
	if w.cold.loads > before {
		w.collectLoads()
	}
}

// provide reports that a record is resident, or is known not to exist. Otherwise it is being loaded.
func (w *worker) provide(shape *record.Shape, key event.Hash) bool {
	if w.table.find(key).entry != nil {
		return true
	}
	if _, isLoading := w.cold.loading[key]; isLoading {
		return false
	}
	if !w.cold.Ask(w.sought(tableOf(shape), key), shape, w.Rules) {
		return true
	}
	w.cold.loading[key] = nil
	w.cold.loads++
	return false
}

// gather reports whether all the records that a touch needs are at hand, and has the others loaded.
func (w *worker) gather(t *touch) bool {
	if t.correction != nil {
		return !slices.ContainsFunc(t.replaced(), func(key event.Hash) bool { return w.awaitLoad(t, key) })
	}
	atHand := w.atHand(t, t.Shape, t.Key) && (t.Shape.Resettable == 0 || w.gatherSteps(t))
	for m := t.withMembers; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		atHand = w.atHand(t, t.Shape.Members[bit], t.member(bit)) && atHand
	}
	if verdict, _ := t.final(); verdict != nil {
		atHand = w.gatherMembers(t, verdict.Changes) && atHand
		atHand = w.gatherMembers(t, verdict.Excluded) && atHand
	}
	if t.command.Doubts != nil && t.command.Reading != NoValues {
		t.reading().eachSuspect(func(shape *record.Shape, key event.Hash, _ uint8) { atHand = w.atHand(t, shape, key) && atHand })
	}
	return atHand
}

// gatherMembers is gather for the members that some changes name on the touch's key.
func (w *worker) gatherMembers(t *touch, changes []record.Change) bool {
	atHand := true
	for i := range changes {
		c := &changes[i]
		for m := c.Features & c.Shape.WithMembers; m != 0 && c.Key == t.Key; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			atHand = w.atHand(t, c.Shape.Members[bit], w.Rules.Member(c, bit)) && atHand
		}
	}
	return atHand
}

// awaitLoad reports whether a record is being loaded, and if so has the touch's queue told when it has come.
func (w *worker) awaitLoad(t *touch, key event.Hash) bool {
	if len(w.cold.loading) == 0 {
		return false
	}
	waiting, isLoading := w.cold.loading[key]
	if isLoading && !slices.Contains(waiting, t.Key) {
		w.cold.loading[key] = append(waiting, t.Key)
	}
	return isLoading
}

// atHand is provide for a touch that will wait for the record.
func (w *worker) atHand(t *touch, shape *record.Shape, key event.Hash) bool {
	if w.provide(shape, key) {
		return true
	}
	w.awaitLoad(t, key)
	if !w.cold.awaited[key] {
		w.cold.awaited[key], t.loads = true, append(t.loads, key)
	}
	return false
}

// releaseLoads lets the records go that were loaded for a touch, which is done.
func (w *worker) releaseLoads(t *touch) {
	for _, key := range t.loads {
		delete(w.cold.awaited, key)
		w.sweeper.untried = min(max(w.sweeper.untried, 0)+slotsAtOnce, w.slotsToEvictAll())
	}
}

// collectLoads starts the loads that are wanted, and installs the records that have come.
func (w *worker) collectLoads() {
	if err := w.cold.Collect(); err != nil {
		w.host.After(0, func() { w.failed(err) })
	}
}

func (w *worker) install(key event.Hash, shape *record.Shape, found []byte) {
	if found == nil { // a filter was wrong, and an empty record keeps it from being asked again
		w.edited = w.editor.Merge(w.edited[:0], nil, nil, shape, w.Horizon)
		found = w.edited
	}
	w.put(w.table.find(key), key, found, w.stamp()|asLoaded)
	waiting := w.cold.loading[key]
	delete(w.cold.loading, key)
	for _, key := range waiting {
		w.drain(key)
	}
}
