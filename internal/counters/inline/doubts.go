package inline

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// mostMarks is how many members a read looks for. With more, every distinct count that isn't zero is doubtful.
const mostMarks = 128

// Doubts are the erasures that the counts haven't been made again for. Until they have, they are wrong in two ways:
// a distinct feature still has an erased member, and an event that is dated after its key's erasure but was counted
// before it is under the key's former hash. A read finds out whether either applies, and flags only those values.
type Doubts struct {
	Erasures *event.Erasures
	marks    [event.MaxFields][]event.Hash // of each field that is some feature's members
}

// NewDoubts returns nil if there are no erasures.
func NewDoubts(erasures *event.Erasures, defs *feature.Set) *Doubts {
	if erasures == nil {
		return nil
	}
	d := &Doubts{Erasures: erasures}
	for _, family := range defs.Families {
		for _, operand := range family.Operands {
			kind := defs.Fields[operand.Field].Type
			if operand.Member && kind != feature.Integer && kind != feature.Label && d.marks[operand.Field] == nil {
				d.marks[operand.Field] = slices.Collect(erasures.Marks(operand.Field))
			}
		}
	}
	return d
}

func (d *Doubts) marksOf(family *feature.Family, bit int) []event.Hash {
	return d.marks[family.Operands[family.Features[bit].Operand].Field]
}

// An erasedKey is a key that starts afresh after a time, and the hashes that it had before.
type erasedKey struct {
	at     int64
	former []event.Hash
}

func (d *Doubts) erasedKey(rules *record.Rules, family *feature.Family, e *event.Event) *erasedKey {
	if d.Erasures.TimesIn(e, family.ByMask) == nil {
		return nil
	}
	times := append(rules.Erasures.TimesIn(e, family.ByMask), 0)
	erased := &erasedKey{at: slices.Max(times)}
	for _, at := range times {
		if at != erased.at {
			erased.former = append(erased.former, family.KeyAfter(e, at))
		}
	}
	return erased
}

// eachSuspect visits the records that would make some features of a touch's key doubtful.
func (t *touch) eachSuspect(visit func(shape *record.Shape, key event.Hash, features uint8)) {
	if t.erased != nil {
		for _, former := range t.erased.former {
			visit(t.Shape, former, 1<<len(t.Shape.Family.Features)-1)
		}
	}
	for m := t.Shape.Distinct; m != 0; m &= m - 1 {
		bit := bits.TrailingZeros8(m)
		if marks := t.command.Doubts.marksOf(t.Shape.Family, bit); len(marks) <= mostMarks {
			for _, mark := range marks {
				visit(t.Shape.Members[bit], record.MemberKey(t.Key, uint8(bit), mark), 1<<bit)
			}
		}
	}
}

func (w *worker) doubtful(t *touch, values *record.Values) (doubtful uint8) {
	t.eachSuspect(func(shape *record.Shape, key event.Hash, features uint8) {
		found := w.table.find(key).entry.record()
		if t.overtaken || shape.IsMember() && shape.LastBucket(found, t.command.AsOf) != 0 ||
			!shape.IsMember() && max(record.Newest(found), w.queues.newest(key)) > t.erased.at {
			doubtful |= features
		}
	})
	for m := t.Shape.Distinct; m != 0; m &= m - 1 {
		if bit := bits.TrailingZeros8(m); len(t.command.Doubts.marksOf(t.Shape.Family, bit)) > mostMarks && values.Numbers[bit] != 0 {
			doubtful |= 1 << bit
		}
	}
	return doubtful
}
