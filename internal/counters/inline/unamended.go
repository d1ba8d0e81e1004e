package inline

import (
	"errors"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// mostMarks is how many members a read looks for. With more, a distinct count of a key in use is flagged.
const mostMarks = 192

// Unamended has the erasures that the counts haven't been made again for. Until they have, they are wrong in two ways:
// a distinct or a same still has an erased member, and an event that is dated after its key's erasure but was counted
// before it is under the key's former hash. Either may also keep another copy of its id from counting, and its record then
// has that copy's trace. So a read goes by those records' times, and flags only the values that they reach.
type Unamended struct {
	Erasures *event.Erasures
	found    ErasedMembers
	stale    map[event.Hash]bool
	marks    [event.MaxFields][]event.Hash // of the other erasures, for each field that is some feature's members
	anyMarks bool
	tooMany  bool // of them, for a read to look for
}

// NewUnamended returns nil if there are no erasures. stale has the keys whose resident records await a correction that
// the runs have had: of all their features if true, and otherwise of those of members.
func NewUnamended(erasures *event.Erasures, found ErasedMembers, stale map[event.Hash]bool, defs *feature.Set) *Unamended {
	if erasures == nil {
		return nil
	}
	d := &Unamended{Erasures: erasures, found: found, stale: stale}
	members, _ := defs.ErasableMembers()
	for field := range uint8(event.MaxFields) {
		if members.Has(field) {
			d.marks[field] = firstMarks(erasures.From(found.Through), field)
			d.anyMarks, d.tooMany = d.anyMarks || d.marks[field] != nil, d.tooMany || len(d.marks[field]) > mostMarks
		}
	}
	return d
}

// FlagsEveryKey reports that the distinct counts of all keys in use are flagged, until a search has narrowed them. d may be nil.
func (d *Unamended) FlagsEveryKey() bool { return d != nil && d.tooMany }

// concern reports whether they may flag a key that hasn't been erased itself.
func (d *Unamended) concern(shape *record.Shape, key event.Hash) bool {
	_, stale := d.stale[key]
	return stale || shape.OfMembers() != 0 && (d.anyMarks || d.found.Has(key))
}

// firstMarks stops at one more than a read looks for.
func firstMarks(erasures *event.Erasures, field uint8) (marks []event.Hash) {
	for mark := range erasures.MarksIn(1 << field) {
		if len(marks) > mostMarks {
			break
		}
		marks = append(marks, mark)
	}
	return marks
}

func memberField(group *feature.Group, bit int) uint8 {
	return group.Operands[group.Features[bit].Operand].Field
}

// marksOf returns the members to look for in one of the key's features, or reports that there are too many.
func (r reading) marksOf(bit int) (marks []event.Hash, tooMany bool) {
	field, found := memberField(r.shape.Group, bit), r.found.of(r.key)
	marks = slices.Clip(r.marks[field])
	if len(marks) > mostMarks || len(found) > mostMarks {
		return nil, true
	}
	for _, member := range found {
		if int(member.bit) == bit && r.Erasures.TimesOfMark(field, member.mark) != nil { // or else it has been swept since
			marks = append(marks, member.mark)
		}
	}
	return marks, false
}

// An erasedKey is a key that starts afresh after a time, and the hashes that it had before.
type erasedKey struct {
	at     int64
	former []event.Hash
}

func (d *Unamended) erasedKey(rules *record.Rules, group *feature.Group, e *event.Event) *erasedKey {
	if d.Erasures.TimesIn(e, group.ByMask) == nil {
		return nil
	}
	times := append(rules.Erasures.TimesIn(e, group.ByMask), 0)
	erased := &erasedKey{at: slices.Max(times)}
	for _, at := range times {
		if at != erased.at {
			erased.former = append(erased.former, group.KeyAfter(e, at))
		}
	}
	return erased
}

// A reading is the key whose values may be flagged.
type reading struct {
	*Unamended
	shape  *record.Shape
	key    event.Hash
	erased *erasedKey
	asOf   int64
}

func (t *touch) reading() reading {
	return reading{t.command.Unamended, t.Shape, t.Key, t.erased, t.command.AsOf}
}

// eachSuspect visits the records that would flag some features of the key.
func (r reading) eachSuspect(visit func(shape *record.Shape, key event.Hash, features uint8)) {
	if r.erased != nil {
		for _, former := range r.erased.former {
			visit(r.shape, former, r.shape.Features())
		}
	}
	for m := r.shape.OfMembers(); m != 0; m &= m - 1 {
		bit := bits.TrailingZeros8(m)
		marks, _ := r.marksOf(bit)
		for _, mark := range marks {
			visit(r.shape.Members[bit], r.shape.Members[bit].MemberKey(r.key, mark), 1<<bit)
		}
	}
}

// confirms reports whether a suspect's record flags its features.
func (r reading) confirms(shape *record.Shape, found []byte, features uint8) bool {
	if shape.IsMember() {
		return shape.Reaching(found, r.asOf)&features != 0
	}
	return record.Newest(found) > r.erased.at
}

// flaggedByOwn returns the features that the key's own record flags: those that are in use and have too many suspects to look for,
// and each same that lists one.
func (r reading) flaggedByOwn(own []byte, values *record.Values) (flagged uint8) {
	inUse := r.shape.Reaching(own, r.asOf)
	for m := r.shape.OfMembers(); m != 0; m &= m - 1 {
		bit := bits.TrailingZeros8(m)
		marks, tooMany := r.marksOf(bit)
		isOld := func(mark event.Hash, time int64) bool { // a later event keeps its member
			return slices.ContainsFunc(r.Erasures.TimesOfMark(memberField(r.shape.Group, bit), mark), func(at int64) bool { return time <= at })
		}
		if tooMany && (inUse>>bit&1 != 0 || values.Numbers[bit] != 0) || r.shape.Same>>bit&1 != 0 && r.shape.HasMember(own, uint8(bit), marks, r.asOf, isOld) {
			flagged |= 1 << bit
		}
	}
	return flagged
}

func (rs *residents) flagged(t *touch, own []byte, values *record.Values) uint8 {
	r := t.reading()
	flagged := r.flaggedByOwn(own, values)
	if wholly, stale := r.stale[t.Key]; wholly {
		return t.Shape.Features()
	} else if stale {
		flagged |= t.Shape.OfMembers()
	}
	r.eachSuspect(func(shape *record.Shape, key event.Hash, features uint8) {
		if t.overtaken || r.confirms(shape, rs.table.find(key).record(), features) || !shape.IsMember() && rs.newestWaiting(key) > t.erased.at {
			flagged |= features
		}
	})
	return flagged
}

// InRuns returns the flagged features among the values of an event's key, if only the runs were counted before the erasures. It blocks.
func (d *Unamended) InRuns(from *runs.Reader, rules *record.Rules, slot uint8, e *event.Event, asOf int64, own []byte, values *record.Values) (flagged uint8, err error) {
	shape, key := rules.Key(slot, e)
	r := reading{d, shape, key, d.erasedKey(rules, shape.Group, e), asOf}
	r.eachSuspect(func(shape *record.Shape, key event.Hash, features uint8) {
		found, readErr := from.Record(tableOf(shape), key)
		if err = errors.Join(err, readErr); r.confirms(shape, found, features) {
			flagged |= features
		}
	})
	return flagged | r.flaggedByOwn(own, values), err
}
