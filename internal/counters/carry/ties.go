package carry

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

// A key's best amount is let go if it has come twice and is within the bound, since the bound's own event will do.
// That isn't so once this has been corrected, which the key's record can't show.
// But the bound is judged once more before any such amount expires, and then has one logged again.

// mostTiedRows bounds the memory for one key's equal amounts.
const mostTiedRows = 16

// A tie is such an amount, on a key with a corrected bound.
type tie struct {
	feature   *feature.Feature
	key, mark event.Hash
	amount    int64
	rows      int // that the search has found
}

func (t *tie) isMetBy(c *record.Change) bool {
	return c.Key == t.key && c.Features>>t.feature.Bit&1 != 0 && int64(c.Operands[t.feature.Operand].Hi) == t.amount
}

// noteTies takes the copies of one event in a max or a min.
func (j *judge) noteTies(f *feature.Feature, ranked []rankedCopy) {
	for _, c := range ranked {
		if !c.bounds || !j.has(c.index) || !c.Exceeds(f, &ranked[0].Change) {
			continue
		}
		all := j.editor.Shortlist(j.stored, f.Bit, c.Time, j.Horizon).Best()
		if len(all) > 1 && all[0] == all[1] && record.Order(f, entryOf(f, c.keyedCopy), all[0]) <= 0 {
			var e event.Event
			_ = e.Decode(j.rows[c.row].Encoded) // it has been decoded before
			j.ties = append(j.ties, tie{feature: f, key: c.Key, mark: j.Rules.MarkOfKey(f.Group, &e), amount: all[0].Value})
			return
		}
	}
}

// tiedRows returns a row for each tie that has no carried event yet.
func (j *judge) tiedRows() (rows []Row, _ error) {
	if len(j.ties) == 0 {
		return nil, nil
	}
	found := judge{Stretch: New(j.Snapshot, j.shard, j.search)}
	if err := found.addTied(j.ties); err != nil {
		return nil, err
	}
	for _, t := range j.ties {
		if c := found.uncarriedWinner(&t, j.first); c != nil {
			row := found.rows[c.row]
			row.Groups, row.kept = 1<<c.Shape.Group.Slot, 1<<c.Shape.Group.Slot
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// addTied searches the log for the ties' amounts, and adds the other copies of their ids.
func (s *Stretch) addTied(ties []tie) error {
	var marks []event.Hash
	var changes []record.Change
	byKey := map[event.Hash][]tie{}
	for _, t := range ties {
		marks, byKey[t.key] = append(marks, t.mark), append(byKey[t.key], t)
	}
	slices.SortFunc(marks, event.Hash.Compare)
	pace := host.InSteps(s.Pace)
	visit := func(index uint64, rows []byte) error {
		return cmp.Or(pace(rows), event.EachRow(rows, func(row *event.Row) error {
			changes = s.Rules.AppendChanges(changes[:0], row)
			if slices.ContainsFunc(changes, func(c record.Change) bool { return takeRow(byKey[c.Key], &c) }) {
				stamp, _ := row.Event.Stamp()
				s.add(index, row, cmp.Or(stamp.Arrived, row.Event.Time))
			}
			return nil
		}))
	}
	var err error
	if marks[0] == (event.Hash{}) { // some key has no identifier
		err = s.Log.Scan(s.Log.First(), s.Position, visit)
	} else {
		err = s.search(slices.Values(slices.Compact(marks)), s.Log.First(), s.Position, visit)
	}
	if err == nil {
		_, err = s.addOtherCopies()
	}
	s.sortByKey()
	return err
}

// takeRow reports whether one of a key's ties has a row's amount, and room for it.
func takeRow(ties []tie, c *record.Change) bool {
	for i := range ties {
		if t := &ties[i]; t.rows < mostTiedRows && t.isMetBy(c) {
			t.rows++
			return true
		}
	}
	return false
}

// uncarriedWinner returns a copy that gives its event a tie's amount, or nil if such a copy is carried in some entry or a later one.
func (j *judge) uncarriedWinner(t *tie, unjudged uint64) (winner *keyedCopy) {
	start, _ := slices.BinarySearchFunc(j.copies, t.key, func(c keyedCopy, key event.Hash) int { return c.Key.Compare(key) })
	if start == len(j.copies) || j.copies[start].Key != t.key {
		return nil
	}
	isCarried := false
	eachID(leading(j.copies[start:], func(c *keyedCopy) event.Hash { return c.Key }), func(ofID []keyedCopy) {
		j.eachEvent(t.feature, ofID, func(ranked []rankedCopy, _ feature.Extent) {
			if t.isMetBy(&ranked[0].Change) {
				winner = ranked[0].keyedCopy
				isCarried = isCarried || slices.ContainsFunc(ranked[:equalAt(ranked, 0)], func(c rankedCopy) bool { return c.carried && c.index >= unjudged })
			}
		})
	})
	if isCarried {
		return nil
	}
	return winner
}
