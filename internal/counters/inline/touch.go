package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A touch is what one row means to one key.
type touch struct {
	record.Change
	command *Command
	row     int
	verdict *ids.Verdict // nil for the only copy of an id
	stored  bool         // false if the key has been erased since the event

	withMembers uint8        // the Leads whose members or steps it needs
	provided    bool         // in its group, none of its targets needed a load
	overtaken   bool         // it has waited until the runs may no longer show what an erasure did to its key
	targets     []target     // its key, and then those members
	loads       []event.Hash // the records that it has had loaded
	erased      *erasedKey
	correction  *Correction // in place of a row
}

// A target is a record that a touch names.
type target struct {
	key   event.Hash
	hint  hint
	shape *record.Shape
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

// member returns the touch's own member in one of its withMembers.
func (t *touch) member(bit uint8) *target {
	return &t.targets[1+bits.OnesCount8(t.withMembers&(1<<bit-1))]
}
