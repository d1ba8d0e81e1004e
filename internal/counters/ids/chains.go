package ids

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// anyCopy is like a feature that counts every copy on a key. It tells whether the key has had the id.
const anyCopy = feature.FamilySize

// A chain is one event on one counter: copies that are each within the id memory of the one before.
// The earliest counts. Ties go to the least amount or member.
type chain struct {
	bit         uint8
	shared      bool // more than one call has brought it
	sender      event.Sender
	first, last int64
	operand     event.Hash // the first copy's

	// Of the copies between the first and the last, id files name just enough to keep the chain whole.
	named     int64 // the time of the latest such
	lastIndex uint64
}

// chains are those of one id on one key, in no order.
type chains []chain

// An arrival is a copy on its way into the chains of one key.
type arrival struct {
	*record.Change
	sender event.Sender
	shared bool
	index  uint64
	memory int64

	// These are nil for a copy that has been counted already.
	changes *[]record.Change
	keep    func(index uint64)

	decisive bool
}

func (c *chain) reaches(bit uint8, a *arrival) bool {
	return c.bit == bit && c.first-a.memory <= a.Time && a.Time <= c.last+a.memory
}

// near returns the latest chain that a copy belongs to, or nil.
func (list chains) near(bit uint8, a *arrival) (latest *chain) {
	for i := range list {
		if c := &list[i]; c.reaches(bit, a) && (latest == nil || c.first > latest.first) {
			latest = c
		}
	}
	return latest
}

func (list chains) add(a *arrival) chains {
	for m := uint(a.Features) | 1<<anyCopy; m != 0; m &= m - 1 {
		list = list.addTo(uint8(bits.TrailingZeros(m)), a)
	}
	return list
}

func (list chains) addTo(bit uint8, a *arrival) chains {
	own := chain{bit: bit, shared: a.shared, sender: a.sender, first: a.Time, last: a.Time, named: a.Time, lastIndex: a.index}
	if bit != anyCopy {
		own.operand = a.operand(bit)
	}
	c := list.near(bit, a)
	if c == nil {
		a.count(&own, false)
		return append(list, own)
	}
	// A copy between two chains joins them, and the earlier one stands for both.
	if i := slices.IndexFunc(list, func(e chain) bool { return e.first < c.first && e.reaches(bit, a) }); i >= 0 {
		earlier := &list[i]
		a.count(c, true)
		a.name(earlier)
		c.first, c.operand, c.shared = earlier.first, earlier.operand, c.shared || earlier.shared || c.sender != earlier.sender
		c.absorb(&own, a)
		return slices.Delete(list, i, i+1)
	}
	if a.beats(&own, c) {
		a.count(c, true)
		a.count(&own, false)
		c.first, c.operand = own.first, own.operand
	}
	c.absorb(&own, a)
	return list
}

func (c *chain) absorb(own *chain, a *arrival) {
	if !c.shared && (own.shared || c.sender != own.sender) {
		c.shared, a.decisive = true, true
	}
	if own.last-c.named > a.memory {
		a.name(c)
	}
	if own.last > c.last {
		c.last, c.lastIndex = own.last, own.lastIndex
	}
}

// name makes sure that a chain's last copy is in the id file, as the next link depends on it.
func (a *arrival) name(c *chain) {
	if c.named = c.last; a.keep != nil {
		a.keep(c.lastIndex)
	}
}

// operand returns what a feature takes from the copy besides its time.
func (a *arrival) operand(bit uint8) event.Hash {
	if f := a.Shape.Family.Features[bit]; f.Of != "" {
		return a.Operands[f.Operand]
	}
	return event.Hash{}
}

func (a *arrival) beats(own, c *chain) bool {
	switch {
	case own.first != c.first:
		return own.first < c.first
	case a.Shape.Distinct>>c.bit&1 != 0:
		return own.operand.Less(c.operand)
	}
	return int64(own.operand.Hi) < int64(c.operand.Hi)
}

// count notes that a chain's first copy begins or ceases to count.
func (a *arrival) count(c *chain, undo bool) {
	if a.decisive = true; a.changes == nil || c.bit == anyCopy {
		return
	}
	change := record.Change{Shape: a.Shape, Key: a.Key, Time: c.first, Features: 1 << c.bit, Undo: undo}
	if f := a.Shape.Family.Features[c.bit]; f.Of != "" {
		change.Operands[f.Operand] = c.operand
	}
	*a.changes = append(*a.changes, change)
}
