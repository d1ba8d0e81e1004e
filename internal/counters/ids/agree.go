package ids

import (
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// masksTogether are allocated at once.
const masksTogether = 16

// judgeAgreeing judges a row by the only other copy of its id, without chains. It reports false unless the two agree.
func (x *Index) judgeAgreeing(q *question, only *event.Row) (_ Verdict, judged bool) {
	row := &q.row.Row
	if !q.rules.Agree(only, row) || !reachesAsFar(q.rules, only, row) {
		return Verdict{}, false
	}
	if q.rules.Supersedes(only, row) { // the chains tell whether the row is outranked
		return Verdict{}, false
	}
	v := Verdict{Row: q.ordinal, Already: x.newMasks()}
	var operands [feature.MaxOperands]event.Hash
	for m := row.Groups; m != 0; m &= m - 1 {
		slot := m.First()
		counted, hasKey := q.rules.Counting(only, slot, &operands)
		if !hasKey || !q.rules.InSlot(slot).Group.HasKey(&row.Event) {
			continue
		}
		// Such a feature's reply needs the copy that it counts, so the row can stand in only if it is counted too.
		if needed := counted & needCountedCopy(q.rules.InSlot(slot)); needed != 0 {
			if own, _ := q.rules.Counting(row, slot, &operands); needed&^own != 0 {
				return Verdict{}, false
			}
		}
		v.Already[slot] = counted
		if only.Event.Sender != row.Event.Sender {
			v.Duplicate |= 1 << slot
		}
	}
	return v, true
}

func (x *Index) newMasks() *[feature.MaxGroups]uint8 {
	if len(x.scratch.masks) == 0 {
		x.scratch.masks = make([][feature.MaxGroups]uint8, masksTogether)
	}
	masks := &x.scratch.masks[0]
	x.scratch.masks = x.scratch.masks[1:]
	return masks
}

// reachesAsFar reports that the search for one row's older copies has covered those of another with the same time.
func reachesAsFar(rules *record.Rules, searched, row *event.Row) bool {
	if row.Groups == searched.Groups && row.Event.Version == searched.Event.Version {
		return true
	}
	need := NeedOf(rules, searched)
	return need.With(NeedOf(rules, row)) == need
}
