package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A touch is what one row means to one key.
type touch struct {
	record.Change // its members are in targets, and only for Recents in its Operands too
	command       *Command
	row           int
	verdict       *ids.Verdict // nil for the only copy of an id
	stored        bool         // false if the key has been erased since the event
	unamended     bool         // an erasure may flag its values

	withMembers uint8        // the Leads whose members or steps it needs
	overtaken   bool         // it has waited until the runs may no longer show what an erasure did to its key
	targets     []target     // its key, and then those members
	loads       []event.Hash // the records that it has had loaded
	erased      *erasedKey
	correction  *Correction  // in place of a row
	clip        *record.Clip // while a window that its call has chosen is read
}

// A target is a record that a touch names.
type target struct {
	key   event.Hash
	shape *record.Shape
	hint
	loads bool // its group has found it absent, and perhaps in the runs
	vain  bool // its touch would neither count nor read anything
}

func (x *target) set(key event.Hash, shape *record.Shape, vain bool) {
	x.key, x.shape, x.loads, x.vain = key, shape, false, vain
}

// take fills in a touch that has its command and its targets.
func (t *touch) take(n *note, all []details, verdict *ids.Verdict) {
	t.Shape, t.Key, t.Time, t.Features = t.targets[0].shape, n.key(), n.time, n.features
	t.Operands[0].Hi, t.Operands[1].Hi = n.amounts[0], n.amounts[1]
	if t.Shape.Recents != 0 {
		t.ID, t.Operands = all[n.amounts[0]].id, all[n.amounts[0]].operands
	}
	t.row, t.verdict, t.stored, t.unamended, t.withMembers = int(n.row), verdict, n.stored, n.unamended, n.withMembers
}

// isProvided reports that a touch of a group needs no load.
func (t *touch) isProvided() bool {
	return noneLoads(t.targets) && t.Shape.Resettable == 0 // or else its record names the steps that a read needs
}

func noneLoads(targets []target) bool {
	for i := range targets {
		if targets[i].loads {
			return false
		}
	}
	return true
}

func (t *touch) awaitsWord() bool {
	_, known := t.final()
	return !known || t.correction != nil && t.correction.given.Load() == nil
}

// final returns the touch's verdict, which may be nil, unless that is still to come.
func (t *touch) final() (_ *ids.Verdict, known bool) {
	if t.verdict == nil || t.verdict.Pending == nil {
		return t.verdict, true
	}
	return t.verdict.Pending.Verdict()
}

// memberIn returns the touch's own member in a distinct feature that it reads.
func (t *touch) memberIn(bit uint8) *target {
	return t.member(uint8(bits.TrailingZeros8(t.Shape.Leads(1 << bit))))
}

// member returns the touch's own member in one of its withMembers.
func (t *touch) member(bit uint8) *target {
	return &t.targets[1+bits.OnesCount8(t.withMembers&(1<<bit-1))]
}
