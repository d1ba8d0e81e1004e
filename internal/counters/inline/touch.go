package inline

import (
	"math/bits"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

// final returns the touch's verdict, which may be nil, unless that is still to come.
func (t *touch) final() (_ *ids.Verdict, known bool) {
	if t.verdict == nil || t.verdict.Pending == nil {
		return t.verdict, true
	}
	return t.verdict.Pending.Verdict()
}

// member returns the key of the touch's own member in one of its withMembers.
func (t *touch) member(bit uint8) event.Hash {
	return t.members[bits.OnesCount8(t.withMembers&(1<<bit-1))]
}

// do counts and reads a touch that is ready, and appends its values.
func (w *worker) do(dst []byte, t *touch) []byte {
	if t.correction != nil {
		w.correct(t)
		return dst
	}
	var current []byte
	verdict, _ := t.final()
	switch {
	case !t.command.Counts || !t.stored:
	case verdict == nil:
		current = w.apply(&t.Change, t)
	default:
		for i := range verdict.Changes {
			if c := &verdict.Changes[i]; c.Key == t.Key && c.Trace {
				w.trace(c)
			} else if c.Key == t.Key {
				w.apply(c, nil)
			}
		}
	}
	if t.command.Reading == NoValues || t.command.AsOf < max(w.Horizon, w.latestHorizon.Load()) {
		return dst
	}
	if t.command.Setting != w.Setting && w.Rules.Tagged(t.Shape.Tag()) == nil { // its family went while it waited
		return appendGone(dst, t.row, t.Shape.Family.Slot)
	}
	if current == nil {
		s := w.table.find(t.Key)
		// A write's own keys may be read again, which doesn't make fresh ones regular.
		if !t.command.Counts && s.entry != nil && (s.credit() != 0 || s.entry.stamp()&asLoaded != 0) {
			s.seenAgain()
		}
		current = w.view(s, t.command.AsOf, &w.edited)
	}
	return w.read(dst, t, verdict, current)
}

func appendGone(dst []byte, row int, slot uint8) []byte {
	return (&wire.Figures{Row: row, Slot: slot, Gone: true}).Append(dst, nil)
}

// apply makes a change, and may return the key's record. own is the touch whose change it is, if any.
func (w *worker) apply(c *record.Change, own *touch) []byte {
	if c.Features == 0 || c.Shape.Until(c.Time) <= w.Horizon {
		return nil
	}
	var e record.Edit
	e.Set(c)
	for m := c.Features & c.Shape.WithMembers; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		shape := c.Shape.Members[bit]
		if shape.Until(c.Time) <= w.Horizon {
			continue
		}
		var member event.Hash
		if own != nil {
			member = own.member(bit)
		} else {
			member = w.Rules.Member(c, bit)
		}
		s := w.table.find(member)
		if shape.IsStep() {
			w.edit(s, member, shape, &e)
			continue
		}
		from := shape.LastBucket(w.view(s, w.Horizon, &w.member), w.Horizon)
		if edited := w.edit(s, member, shape, &e); s.entry != nil || c.Undo {
			if edited == nil {
				edited = w.view(w.table.find(member), w.Horizon, &w.member)
			}
			e.Move(bit, record.Move{From: from, To: shape.LastBucket(edited, w.Horizon)})
		}
	}
	return w.edit(w.table.find(c.Key), c.Key, c.Shape, &e)
}

func (w *worker) trace(c *record.Change) {
	w.Rules.EachTraced(c, w.Horizon, func(shape *record.Shape, key event.Hash) {
		w.edit(w.table.find(key), key, shape, &record.Edit{Time: c.Time})
	})
}

// edit returns the new record, which is valid until the next call, or nil if it was in pages.
func (w *worker) edit(s spot, key event.Hash, shape *record.Shape, e *record.Edit) []byte {
	if s.entry != nil && record.Newest(s.entry.record()) != 0 {
		s.seenAgain()
	}
	if p := w.table.takePaged(s); p != nil {
		w.editor.ApplyPaged(p, e, w.Horizon)
		w.putPaged(s, key, p, w.stamp())
		return nil
	}
	w.edited = w.editor.Apply(w.edited[:0], s.record(), shape, e, w.Horizon)
	w.put(s, key, w.edited, w.stamp())
	return w.edited
}

func (w *worker) stamp() uint16 { return uint16(w.Epoch) & epochMask }

func (w *worker) read(dst []byte, t *touch, verdict *ids.Verdict, current []byte) []byte {
	asOf, family := t.command.AsOf, t.Shape.Family
	figures := wire.Figures{Row: t.row, Slot: family.Slot, Duplicate: verdict != nil && verdict.Duplicate>>family.Slot&1 != 0}
	var unseen record.Edit
	if t.command.Reading == ScoredValues {
		w.findUnseen(&unseen, t, verdict)
	}
	var values record.Values
	w.editor.Read(&values, current, t.Shape, asOf, &unseen)
	if t.command.Doubts != nil {
		figures.Doubtful = w.doubtful(t, current, &values)
	}
	if t.Shape.Excluding != 0 && t.command.Reading == ScoredValues {
		w.exclude(&values, t, verdict)
	}
	if t.Shape.Resettable != 0 {
		w.clear(&values, t, verdict, &unseen)
	}
	figures.Empty, figures.Overflow, figures.Unsure = values.Empty, values.Overflow, values.Unsure
	return figures.Append(dst, values.Numbers[:len(family.Features)])
}

// findUnseen works out where the scored event must be added to the record's figures, so that each has it once.
func (w *worker) findUnseen(unseen *record.Edit, t *touch, verdict *ids.Verdict) {
	features := t.Features &^ t.Shape.Excluding
	switch {
	case !t.stored:
	case verdict != nil && verdict.Unseen != nil:
		features &= verdict.Unseen[t.Shape.Family.Slot]
	default:
		features &= t.Shape.Before(t.Time, t.command.AsOf)
	}
	if features == 0 {
		return
	}
	unseen.Set(&t.Change)
	unseen.Features = features &^ t.Shape.Distinct
	for m := features & t.Shape.Distinct; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		if t.Shape.Members[bit].LastBucket(w.view(w.table.find(t.member(bit)), t.command.AsOf, &w.member), t.command.AsOf) == 0 {
			unseen.Features |= 1 << bit
		}
	}
}
