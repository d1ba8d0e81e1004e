package inline

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// coldKeys load the absent records that touches need.
type coldKeys struct {
	*runs.Loader
	residents *residents
	evicted   *evictedKeys
	came      func(waiting event.Hash) // is told of each key whose queue has waited for a record
	failed    func(error)

	loading map[event.Hash][]event.Hash // by record, the keys whose queues wait for it
	awaited map[event.Hash]bool         // the loads of touches that wait; a touch that needs several could otherwise never have them all
	loads   int64
}

func (c *coldKeys) init(rs *residents, evicted *evictedKeys, h host.Loop, wake func(), came func(event.Hash), failed func(error)) {
	*c = coldKeys{
		Loader: runs.NewLoader(h, wake, c.install), residents: rs, evicted: evicted, came: came,
		failed:  func(err error) { h.After(0, func() { failed(err) }) },
		loading: map[event.Hash][]event.Hash{}, awaited: map[event.Hash]bool{},
	}
}

func (c *coldKeys) abandon() {
	c.Close()
	clear(c.loading)
	clear(c.awaited)
}

func tableOf(shape *record.Shape) runs.Table {
	if shape.IsMember() {
		return runs.Members
	}
	return runs.Keys
}

// sought says where an absent key or member may be.
func (c *coldKeys) sought(t runs.Table, key event.Hash) (x runs.Sought) {
	c.seek(&x, t, key)
	return x
}

// seek is sought in place.
func (c *coldKeys) seek(x *runs.Sought, t runs.Table, key event.Hash) {
	x.Table, x.Key, x.Horizon, x.Through = t, key, c.residents.Horizon, c.evicted.forgottenThrough
	if c.evicted.mayHave(key) {
		x.Through = math.MaxUint64
	}
}

// lacks reports that an absent record is in no run either. Otherwise it is being loaded.
func (c *coldKeys) lacks(shape *record.Shape, key event.Hash) bool {
	x := c.sought(tableOf(shape), key)
	return c.lacksSought(shape, &x)
}

func (c *coldKeys) lacksSought(shape *record.Shape, x *runs.Sought) bool {
	if c.isLoading(x.Key) {
		return false
	}
	if !c.Ask(x, shape, c.residents.Rules) {
		return true
	}
	c.loading[x.Key] = nil
	c.loads++
	return false
}

func (c *coldKeys) isLoading(key event.Hash) (found bool) {
	if len(c.loading) > 0 {
		_, found = c.loading[key]
	}
	return found
}

// ready reports whether a touch can be done now, and otherwise starts loading what it lacks.
func (c *coldKeys) ready(t *touch) bool {
	awaitsWord := t.awaitsWord()
	return c.gather(t) && !awaitsWord
}

// gather reports whether all the records that a touch needs are at hand, and has the others loaded.
func (c *coldKeys) gather(t *touch) bool {
	if t.correction != nil {
		return !slices.ContainsFunc(t.replaced(), func(key event.Hash) bool { return c.awaitLoad(t, key) })
	}
	atHand := c.atHand(t, t.Shape, t.Key) && (t.Shape.Resettable == 0 || c.gatherSteps(t))
	for _, member := range t.targets[1:] {
		atHand = c.atHand(t, member.shape, member.key) && atHand
	}
	if verdict, _ := t.final(); verdict != nil {
		atHand = c.gatherMembers(t, verdict.Changes) && atHand
		atHand = c.gatherMembers(t, verdict.Counted) && atHand
	}
	if t.unamended {
		t.reading().eachSuspect(func(shape *record.Shape, key event.Hash, _ uint8) { atHand = c.atHand(t, shape, key) && atHand })
	}
	return atHand
}

// gatherMembers is gather for the members that some changes name on the touch's key.
func (c *coldKeys) gatherMembers(t *touch, changes []record.Change) bool {
	atHand := true
	for i := range changes {
		change := &changes[i]
		leads := change.Shape.Leads(change.Features)
		if change.Trace {
			leads = change.Shape.TracedLeads(change.Features)
		}
		for m := leads; m != 0 && change.Key == t.Key; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			atHand = c.atHand(t, change.Shape.Members[bit], c.residents.Rules.Member(change, bit)) && atHand
		}
	}
	return atHand
}

// awaitLoad reports whether a record is being loaded, and if so has the touch's queue told when it has come.
func (c *coldKeys) awaitLoad(t *touch, key event.Hash) bool {
	if len(c.loading) == 0 {
		return false
	}
	waiting, isLoading := c.loading[key]
	if isLoading && !slices.Contains(waiting, t.Key) {
		c.loading[key] = append(waiting, t.Key)
	}
	return isLoading
}

// atHand reports that a record is resident, or is known not to exist. Otherwise the touch will wait for its load.
func (c *coldKeys) atHand(t *touch, shape *record.Shape, key event.Hash) bool {
	if c.residents.table.find(key).entry != nil || c.lacks(shape, key) {
		return true
	}
	c.awaitLoad(t, key)
	if !c.awaited[key] {
		c.awaited[key], t.loads = true, append(t.loads, key)
	}
	return false
}

// collect starts the loads that are wanted, and installs the records that have come.
func (c *coldKeys) collect() {
	if err := c.Collect(); err != nil {
		c.failed(err)
	}
}

func (c *coldKeys) install(key event.Hash, shape *record.Shape, found []byte) {
	rs := c.residents
	if found == nil { // a filter was wrong, and an empty record keeps it from being asked again
		rs.edited = rs.editor.Merge(rs.edited[:0], nil, nil, shape, rs.Horizon)
		found = rs.edited
	}
	rs.put(rs.table.find(key), key, found, rs.stamp()|asLoaded)
	waiting := c.loading[key]
	delete(c.loading, key)
	for _, key := range waiting {
		c.came(key)
	}
}
