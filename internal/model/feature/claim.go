package feature

import (
	"cmp"
	"iter"
	"slices"

	"example.com/velocity/internal/model/event"
)

// The copies of an event may differ. In each feature the event has the time of the earliest, and the value of the one that ranks first.

// A Claim is what one copy of an event asks of one feature.
type Claim struct {
	Time, Revision int64
	Withdraws      bool       // it asks that the event not be counted
	Operand        event.Hash // as in a Fact, or zero if the feature takes none from it
}

// FirmBound is the Revision of a claim that a copy with event.BoundPrefix makes on a feature's Carried.
// It outranks any other claim there, and among such claims the most extreme amount wins.
const FirmBound = -1

// Claim returns the claim of a copy that the feature counts, or that withdraws from it.
func (f *Fact) Claim(on *Feature) Claim {
	claim := Claim{Time: f.Time, Revision: f.Revision, Withdraws: f.Withdraws>>on.Bit&1 != 0}
	if on.Of != "" && !claim.Withdraws {
		claim.Operand = f.Operands[on.Operand]
	}
	return claim
}

// Claimed has the features that count the copy, and those that it withdraws from.
func (f *Fact) Claimed() uint8 { return f.Counts | f.Withdraws }

// SameValue reports whether two claims ask for the same, apart from their times.
func (c *Claim) SameValue(other *Claim) bool {
	return c.Withdraws == other.Withdraws && c.Operand == other.Operand
}

// TellsCopiesApart reports whether it matters to the feature which of two copies with the same time wins.
func (f *Feature) TellsCopiesApart() bool { return f.Of != "" || f.Latest }

// RanksRevisionsFirst reports whether a later copy can give an event its value.
func (f *Feature) RanksRevisionsFirst() bool { return f.Group.revisionsFirst && f.TellsCopiesApart() }

// CompareClaims ranks the copies of an event.
func (f *Feature) CompareClaims(a, b *Claim) int {
	switch {
	case a.Revision == FirmBound && b.Revision == FirmBound && a.Operand != b.Operand:
		if f.Kind == Max {
			a, b = b, a
		}
	case a.Revision != b.Revision && min(a.Revision, b.Revision) == FirmBound:
		return cmp.Compare(a.Revision, b.Revision)
	case a.Time != b.Time && (a.Revision == b.Revision || !f.RanksRevisionsFirst()):
		return cmp.Compare(a.Time, b.Time)
	case a.Revision != b.Revision && f.Latest:
		return cmp.Compare(b.Revision, a.Revision)
	case a.Revision != b.Revision:
		return cmp.Compare(a.Revision, b.Revision)
	case a.Withdraws && !b.Withdraws:
		return 1
	case b.Withdraws && !a.Withdraws:
		return -1
	case f.Kind.Input() == OfMembers:
		return a.Operand.Compare(b.Operand)
	}
	return cmp.Compare(int64(a.Operand.Hi), int64(b.Operand.Hi))
}

// An Extent is the times of an event's earliest and latest copies.
type Extent struct{ First, Last int64 }

// EventsOf divides the copies of one id on one counter into events, earliest first. It yields each event's copies by their rank.
// It sorts them in place, and equal ones keep their order.
func EventsOf[Copy any](f *Feature, copies []Copy, claimOf func(Copy) Claim) iter.Seq2[[]Copy, Extent] {
	return func(yield func([]Copy, Extent) bool) {
		slices.SortStableFunc(copies, func(a, b Copy) int { return cmp.Compare(claimOf(a).Time, claimOf(b).Time) })
		for rest := copies; len(rest) > 0; {
			n, extent := 1, Extent{claimOf(rest[0]).Time, claimOf(rest[0]).Time}
			for ; n < len(rest) && claimOf(rest[n]).Time-extent.Last <= f.IDMemory; n++ {
				extent.Last = claimOf(rest[n]).Time
			}
			slices.SortStableFunc(rest[:n], func(a, b Copy) int {
				x, y := claimOf(a), claimOf(b)
				return f.CompareClaims(&x, &y)
			})
			if !yield(rest[:n], extent) {
				return
			}
			rest = rest[n:]
		}
	}
}
