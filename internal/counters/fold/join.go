package fold

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
)

// mostTried is room for a key's trace, and for the copies that it loses and gains. A row that links many events has more.
const mostTried = 8

// addVerdict joins the changes that one item can hold. A verdict has two for each feature, and would otherwise take that many items.
func (l *lane) addVerdict(v *ids.Verdict) {
	joined, onKey := l.changes[:0], 0 // where the last key's begin
	for i := range v.Changes {
		c := &v.Changes[i]
		if onKey < len(joined) && joined[onKey].Key != c.Key {
			onKey = len(joined)
		}
		// The first stays alone, since the record of a key with one item has a form of its own.
		if onKey < len(joined) && l.joinAny(joined[onKey+1:min(len(joined), onKey+mostTried)], c) {
			l.joined++
		} else {
			joined = append(joined, *c)
		}
	}
	l.changes = joined
	l.addChanges(joined)
}

// joinAny has one of a key's changes take in another, if they are for different features of a like copy.
func (l *lane) joinAny(changes []record.Change, other *record.Change) bool {
	for i := range changes {
		c := &changes[i]
		if c.Undo != other.Undo || c.Time != other.Time || c.Features&other.Features != 0 || !l.isOneItem(c) || !l.isOneItem(other) {
			continue
		}
		own, others := operandsRead(c), operandsRead(other)
		if own != 0 && others != 0 && (own != others || c.Operands != other.Operands) {
			continue
		} else if own == 0 {
			c.Operands = other.Operands
		}
		c.Features |= other.Features
		return true
	}
	return false
}

// isOneItem takes a change that reads one operand at most.
func (l *lane) isOneItem(c *record.Change) bool {
	return !c.Trace && c.Features != 0 && c.Shape.Leads(c.Features) == 0 && c.Shape.Until(c.Time) > l.Horizon
}

// operandsRead has a bit for each that one of a change's features reads.
func operandsRead(c *record.Change) (read uint8) {
	for m := c.Features; m != 0; m &= m - 1 {
		if f := c.Shape.Group.Features[bits.TrailingZeros8(m)]; f.Of != "" {
			read |= 1 << f.Operand
		}
	}
	return read
}
