package audit

import (
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A ledger takes the additions that a recount makes to buckets, in no order.
type ledger interface {
	wants(key event.Hash) bool
	add(at place, amount figure)
	// bytes is the memory that it holds, and drop forgets a part of the keys.
	bytes() int64
	drop(part int)
	// settle is called when some parts of the keys have had all their additions.
	settle(keys span) error
}

// A recount works out the covered buckets from the whole log, without grouping rows by key.
//
// Counts and sums go straight to the ledger. It holds only what can be displaced by a later row: members, extremes, and the
// copies of ids whose copies differ. If those outgrow the memory, it leaves the last parts of the keys to another pass.
type recount struct {
	*scope
	ledger    ledger
	keys      span
	repeats   repeats
	leaders   leaders
	contested contest
}

func newRecount(s *scope) *recount { return &recount{scope: s} }

func (r *recount) free() {
	r.repeats.ids.free()
	r.dropAll()
}

func (r *recount) drop(part int) {
	r.leaders.drop(part)
	r.contested.drop(part)
	r.ledger.drop(part)
}

func (r *recount) dropAll() {
	for part := r.keys.from; part < r.keys.to; part++ {
		r.drop(part)
	}
}

// run may be called again with another ledger.
func (r *recount) run(l ledger) error {
	r.ledger, r.leaders.scope, r.leaders.ledger = l, r.scope, l
	for from := 0; from < parts; from = r.keys.to {
		r.keys = span{from, parts}
		for ids := 0; ids < parts; ids = r.repeats.to {
			if r.repeats.span != everything {
				if err := r.repeats.find(r.scope, ids); err != nil {
					return err
				}
			}
			if err := r.pass(); err != nil {
				return err
			}
		}
		if err := l.settle(r.keys); err != nil {
			return err
		}
		r.dropAll()
	}
	return nil
}

// pass counts the ids that repeats covers.
func (r *recount) pass() error {
	r.repeats.beginPass()
	err := r.eachRows(func(rows []event.Row) error {
		r.repeats.prefetch(rows)
		for i := range rows {
			if role := r.repeats.roleOf(&rows[i]); role != ignored {
				r.take(&rows[i], role)
			}
		}
		r.makeRoom()
		return nil
	})
	for part := r.keys.from; part < r.keys.to && err == nil; part++ {
		err = r.contested.decide(part, r.scope, r.count)
		r.makeRoom()
	}
	return err
}

func (r *recount) makeRoom() {
	r.leaders.flush()
	room := r.Memory - r.repeats.ids.bytes
	if r.repeats.span != everything {
		room = r.Memory / 2 // the next ids need the rest
	}
	for r.leaders.bytes()+r.contested.bytes+r.ledger.bytes() > room && r.keys.shrink() {
		r.drop(r.keys.to)
	}
}

func (r *recount) take(row *event.Row, role role) {
	var c record.Change
	e := &row.Event
	for m := row.Families & r.slots; m != 0; m &= m - 1 {
		family := &r.families[m.First()]
		if e.Time < family.earliest {
			continue
		}
		c.Shape, c.Key = r.Rules.Key(m.First(), e)
		if c.Shape == nil || !r.keys.has(c.Key) || !r.ledger.wants(c.Key) || !r.Rules.Describe(&c, e) {
			continue
		}
		if c.Features &= family.features; role == sole {
			r.count(&c)
		} else {
			r.contested.add(e.Copy.ID(), &c)
		}
	}
}

// count takes a copy that stands for its event in each of its features.
func (r *recount) count(c *record.Change) {
	family := c.Shape.Family
	first, end := &r.families[family.Slot].first, &r.families[family.Slot].end
	for m := c.Features; m != 0; m &= m - 1 {
		f := family.Features[bits.TrailingZeros8(m)]
		// A member's event in an open bucket takes it out of a closed one.
		if c.Time < first[f.Bit] || c.Time >= end[f.Bit] && f.Kind != feature.Distinct {
			continue
		}
		at, operand := placeOf(c.Key, f, c.Time-c.Time%f.Bucket), c.Operands[f.Operand]
		switch f.Kind {
		case feature.Count:
			r.ledger.add(at, number(1))
		case feature.Sum:
			r.ledger.add(at, number(int64(operand.Hi)))
		case feature.Distinct:
			r.leaders.addMember(f, at, operand)
		case feature.Max:
			r.leaders.addExtreme(f, at, int64(operand.Hi))
		default:
			r.leaders.addExtreme(f, at, c.Time)
		}
	}
}
