package counters

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/amend"
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// suspects are the resident records that may not give the exact figure: the keys in which an extreme has lost a copy,
// and so may be unsure, and those that an erasure changes.
type suspects struct {
	keys        map[event.Hash]bool       // true if by an erasure
	members     map[event.Hash]event.Hash // each with its key
	returned    map[event.Hash]bool       // the keys that have been erased, and have a later event
	tailThrough int                       // the last tombstone for which they are all of the tail's, or zero
	// Those that outgrow memory, unless that is zero, go into a filter. Its errors only have a few more records corrected.
	memory int64
	filter bloom

	// These ids have had a copy that was erased, so the member of another may count in its place.
	// The named ones have older copies that have yet to be noted. The others are only in a filter, which is nil while there are none.
	named   map[event.Hash][]ids.Names
	order   []event.Hash // of the named, as the log has them
	settled bloom
}

// bytesPerSuspect is what a listed key or member takes until it has been corrected.
const bytesPerSuspect = 400

func newSuspects(memory int64) *suspects {
	return &suspects{
		keys: map[event.Hash]bool{}, members: map[event.Hash]event.Hash{}, returned: map[event.Hash]bool{}, memory: memory, named: map[event.Hash][]ids.Names{},
	}
}

func (x *suspects) noteKey(key event.Hash, erased bool) {
	x.keys[key] = x.keys[key] || erased
	x.keepWithinMemory()
}

func (x *suspects) keepWithinMemory() {
	if x.memory != 0 && int64(len(x.keys)+len(x.members))*bytesPerSuspect > x.memory {
		x.unlist()
	}
}

// unlist moves the keys and members into the filter.
func (x *suspects) unlist() {
	if x.filter == nil {
		x.filter = newBloom(x.memory)
	}
	for key := range x.keys {
		x.filter.add(key)
	}
	for member := range x.members {
		x.filter.add(member)
	}
	clear(x.keys)
	clear(x.members)
	clear(x.returned)
}

func (x *suspects) noteDisplaced(set runs.Set) {
	for _, run := range set {
		for _, key := range run.Displaced {
			x.noteKey(key, false)
		}
	}
}

// noteErased returns a function that notes the keys that count some rows differently after some erasures than before, as of a horizon or later.
func (x *suspects) noteErased(rules *record.Rules, unamended *event.Erasures, horizon int64) func(rows []byte) {
	_, membersLast := rules.Defs.ErasableMembers()
	return func(rows []byte) {
		anyErased := unamended.HasAnyIn(rows)
		if !anyErased && len(x.named) == 0 && x.settled == nil {
			return
		}
		_ = event.EachRow(rows, func(row *event.Row) error { // whoever counts them finds any that are malformed
			e := &row.Event
			x.noteCopy(rules, row)
			if !anyErased || !unamended.Has(e) {
				return nil
			}
			lost := unamended.Fields(e)
			if e.Time+membersLast < horizon {
				lost = 0
			}
			for _, c := range rules.AppendChanges(nil, row) {
				returned := unamended.TimesIn(e, c.Shape.Group.ByMask) != nil
				if returned {
					x.returned[c.Key] = true
				}
				if returned || lost&c.Shape.Group.Needs != 0 {
					x.noteKey(c.Key, true)
					x.name(e.Copy.ID(), ids.NamesNear(e, &c))
					x.noteMembers(rules, c, e)
				}
			}
			return nil
		})
	}
}

func (x *suspects) name(id event.Hash, names ids.Names) {
	if x.named[id] == nil {
		x.order = append(x.order, id)
	}
	x.named[id] = append(x.named[id], names)
}

// eachNamed visits a few ids at a time. They are neighbours in the log, so that each entry is read about once.
func (x *suspects) eachNamed(together int, pace func() error, visit func([]event.Hash) error) error {
	for some := range slices.Chunk(x.order, together) {
		slices.SortFunc(some, event.Hash.Compare)
		if err := cmp.Or(visit(some), pace()); err != nil {
			return err
		}
	}
	return nil
}

func (x *suspects) noteFound(rules *record.Rules, found []ids.Found) {
	for i := range found {
		found[i].EachRow(func(row *event.Row) { x.noteCopy(rules, row) })
	}
}

// noteMembers notes those that an event has on the key of a change, erased or not.
func (x *suspects) noteMembers(rules *record.Rules, c record.Change, e *event.Event) {
	whole := c.Shape.Group.Fact(e)
	c.Operands = whole.Operands
	for m := c.Shape.TracedLeads(whole.Counts); m != 0; m &= m - 1 {
		x.members[rules.Member(&c, uint8(bits.TrailingZeros8(m)))] = c.Key
	}
	x.keepWithinMemory()
}

// noteCopy notes a row's members, if both its id and their key are suspect.
func (x *suspects) noteCopy(rules *record.Rules, row *event.Row) {
	if id := row.Event.Copy.ID(); x.named[id] == nil && !x.settled.mayHave(id) {
		return
	}
	for _, c := range rules.AppendChanges(nil, row) {
		if x.keys[c.Key] || x.filter.mayHave(c.Key) {
			x.noteMembers(rules, c, &row.Event)
		}
	}
}

// noteAllCopies is noteErased for rows that are all the copies of their ids so far.
func (x *suspects) noteAllCopies(rules *record.Rules, unamended *event.Erasures, horizon int64) func(rows []byte) {
	note := x.noteErased(rules, unamended, horizon)
	return func(rows []byte) {
		note(rows)
		if event.CountRows(rows) > 1 {
			note(rows) // for the copies before the erased one
		}
		x.settle()
	}
}

// noteOlderCopies notes all that a job's base has of the named ids. Until the amendment for an erased one, any of the others
// may have been taken for the one that counts. It blocks.
func (x *suspects) noteOlderCopies(job fold.Job) error {
	err := x.eachNamed(idsTogether, job.Pace, func(some []event.Hash) error {
		older, err := amend.Copies(job, some)
		x.noteFound(job.Rules, older)
		return err
	})
	if err == nil {
		x.settle()
	}
	return err
}

// settle moves the named ids into their filter, whose errors only have a few more members corrected.
func (x *suspects) settle() {
	if x.settled == nil && len(x.named) > 0 {
		x.settled = newBloom(x.memory / 32)
	}
	for id := range x.named {
		x.settled.add(id)
	}
	clear(x.named)
	x.order = x.order[:0]
}

func (x *suspects) touchedBy(rules *record.Rules, row *event.Row) bool {
	for m := row.Groups; m != 0; m &= m - 1 {
		_, key := rules.Key(m.First(), &row.Event)
		if _, listed := x.keys[key]; listed {
			return true
		}
	}
	return false
}

// idsTogether bounds the older copies that are in memory at once. idsUnpaced take about a millisecond to find.
const idsTogether, idsUnpaced = 1 << 13, 256

// noteListed notes the copies of the named ids that the tiers list.
func (x *suspects) noteListed(job fold.Job) error {
	return x.eachNamed(idsUnpaced, job.Pace, func(some []event.Hash) error {
		sought := make([]ids.Sought, len(some))
		for i, id := range some {
			sought[i] = ids.SoughtNear(id, x.named[id]...)
		}
		older, err := job.Base.IDs.Copies(job.Log, sought)
		x.noteFound(job.Rules, older)
		return err
	})
}
