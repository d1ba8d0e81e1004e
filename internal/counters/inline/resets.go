package inline

import (
	"cmp"
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

func (rs *residents) held(key event.Hash) record.Held {
	s := rs.table.find(key)
	return record.Held{Record: s.record(), Pages: rs.table.paged(s)}
}

// gatherSteps is gather for the steps of the resets that a touch may read. Its key's record must be at hand.
func (c *coldKeys) gatherSteps(t *touch) bool {
	verdict, known := t.final()
	if !known || t.command.Reading == NoValues {
		return true
	}
	atHand, key := true, c.residents.held(t.Key)
	for m := t.Shape.Resettable; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		steps := t.Shape.Members[bit]
		for _, time := range c.residents.possibleResets(t, verdict, key, bit) {
			atHand = c.atHand(t, steps, steps.StepKey(t.Key, time)) && atHand
		}
	}
	return atHand
}

// possibleResets returns some times, among which is that of a feature's last reset once the touch has been counted.
func (rs *residents) possibleResets(t *touch, verdict *ids.Verdict, key record.Held, bit uint8) []int64 {
	resets := uint8(2) << bit
	times, latest := rs.times[:0], 1+bits.OnesCount8(t.Shape.Excluding&resets)
	if t.Features&resets != 0 {
		times = append(times, t.Time)
	}
	for i := 0; verdict != nil && i < len(verdict.Changes); i++ {
		switch c := &verdict.Changes[i]; {
		case c.Key != t.Key || c.Features&resets == 0:
		case c.Undo:
			latest++
		default:
			times = append(times, c.Time)
		}
	}
	rs.times = rs.editor.AppendResets(times, key, t.Shape, bit, t.command.AsOf, latest)
	return rs.times
}

// clear takes what the key's resets have cleared out of the values.
func (rs *residents) clear(values *record.Values, t *touch, verdict *ids.Verdict) {
	for m := t.Shape.Resettable; m != 0; m &= m - 1 {
		f := t.Shape.Group.Features[bits.TrailingZeros8(m)]
		reset, found := values.LastReset(f, t.command.AsOf)
		if !found {
			continue
		}
		var own record.Edit
		if counted := t.countedCopy(verdict, f.Bit); counted != nil { // it says whether the event is cleared
			own.Set(counted)
			own.Undo, own.Features = true, t.Shape.Excluding
		} else if t.command.Reading == ScoredValues {
			own.Set(&t.Change)
			own.Features = t.unseenIn(verdict)
		}
		step := rs.held(t.Shape.Members[f.Bit].StepKey(t.Key, reset))
		rs.editor.ReadAfter(values, rs.held(t.Key), step, t.Shape, f.Bit, reset, &own)
	}
}

// clearedByItself returns those of some features in which a scored event is also a reset, and is dated no later than that.
func (t *touch) clearedByItself(verdict *ids.Verdict, features uint8) (cleared uint8) {
	for m := features & t.Shape.Resettable; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		counted, reset := cmp.Or(t.countedCopy(verdict, bit), &t.Change), t.countedCopy(verdict, bit+1)
		if reset == nil && t.Features>>(bit+1)&1 != 0 {
			reset = &t.Change
		}
		if reset != nil && reset.Time >= counted.Time {
			cleared |= 1 << bit
		}
	}
	return cleared
}

// countedCopy returns the copy by which the records have a scored event in a feature, or nil.
func (t *touch) countedCopy(verdict *ids.Verdict, bit uint8) *record.Change {
	switch {
	case t.command.Reading != ScoredValues:
	case verdict != nil && verdict.Unseen != nil:
		for i := range verdict.Counted {
			if c := &verdict.Counted[i]; c.Key == t.Key && c.Features>>bit&1 != 0 {
				return c
			}
		}
	case t.stored && t.Features>>bit&1 != 0:
		return &t.Change
	}
	return nil
}
