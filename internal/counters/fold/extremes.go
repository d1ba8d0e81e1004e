package fold

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// An extreme, a last or a same keeps only a shortlist of its events, and can't be subtracted from. So a copy that has lost its place
// among the fold's own rows is left out in the first place. For one in an earlier run, the fold states that run's shortlist anew without it.
// If that then falls short, an exact run has it counted again from the log (recount.go).
//
// Any row may be such a correction, in every feature. So the fold notes only the displaced copies, in a few bytes for each key (losses.go),
// and works out the rest when it comes to that key.

// An extreme is what one copy puts in one such feature.
type extreme struct {
	bit uint8
	record.Entry
}

// eachExtreme visits what a change adds to or takes from its key's shortlists.
func eachExtreme(c *record.Change, visit func(extreme)) {
	var e record.Edit
	e.Set(c)
	c.Shape.EachEntry(&e, func(bit uint8, entry record.Entry) { visit(extreme{bit, entry}) })
}

// undoneAmong returns how often each extreme that a key's items add must be left out, or nil if they take back none at all.
func (l *lane) undoneAmong(sameKey []item, lost *losses) (undone map[extreme]int) {
	var e record.Edit
	shape := l.Rules.Numbered(uint64(sameKey[0].head))
	for i := range sameKey {
		if h := sameKey[i].head; h&undoes == 0 || h.features()&shape.Shortlisted() == 0 {
			continue
		} else if undone == nil {
			undone = map[extreme]int{}
		}
		l.read(&e, &sameKey[i], shape)
		shape.EachEntry(&e, func(bit uint8, entry record.Entry) { undone[extreme{bit, entry}]++ })
	}
	for _, x := range slices.Concat(lost.displaced, lost.retried) { // which the items don't add
		undone[x]--
	}
	for _, x := range lost.retries {
		undone[x]++
	}
	return undone
}

// leaveOutUndone takes the extremes out of an edit that takes a copy back, or adds one that is taken back.
func leaveOutUndone(e *record.Edit, shape *record.Shape, undone map[extreme]int) {
	if e.Undo {
		e.Features &^= shape.Shortlisted()
	}
	shape.EachEntry(e, func(bit uint8, entry record.Entry) {
		if x := (extreme{bit, entry}); undone[x] > 0 {
			undone[x]--
			e.Features &^= 1 << bit
		}
	})
}

// restate takes a key's displaced copies out of the earlier runs' shortlists, and returns those.
func (l *lane) restate(key event.Hash, lost *losses) (lists []*record.Shortlist, _ error) {
	if len(lost.displaced) == 0 {
		return nil, nil
	}
	earlier, err := l.earlier.Record(runs.Keys, key)
	if err != nil {
		return nil, err
	}
	var list *record.Shortlist
	paged := l.editor.Page(earlier, lost.shape, 0)
	for _, x := range lost.displaced {
		if x.Time < lost.shape.Group.Features[x.bit].WindowStart(l.Horizon) {
			continue
		} else if list == nil || list.Feature.Bit != x.bit || !list.Holds(x.Time) {
			list = l.editor.Shortlist(paged, x.bit, x.Time, l.Horizon)
			lists = append(lists, list)
		}
		list.Remove(x.Entry)
	}
	return lists, l.Pace()
}

// sumWithLosses is sum for a fold in which some shortlist has lost a copy.
func (l *lane) sumWithLosses(sameKey []item, e *record.Edit) (*record.Shape, []byte, error) {
	key := sameKey[0].key()
	lost := l.lossesOn(key)
	undone := l.undoneAmong(sameKey, &lost)
	shape, sum, err := l.sum(sameKey, e, undone)
	if undone == nil || err != nil {
		return shape, sum, err
	}
	lists, err := l.restate(key, &lost)
	records := append(replacementsOf(lists), sum)
	if recounted := l.recounted[key]; recounted != nil { // which has the fold's rows too
		records = append(records, recounted)
	}
	return shape, l.mergeAll(records, shape), err
}

func replacementsOf(lists []*record.Shortlist) (records [][]byte) {
	for _, list := range lists {
		records = append(records, list.AppendReplacement(nil))
	}
	return records
}

// mergeAll goes by halves, so that no bucket is decoded more than a few times.
func (l *lane) mergeAll(records [][]byte, shape *record.Shape) []byte {
	if half := len(records) / 2; half > 0 {
		return l.editor.Merge(nil, l.mergeAll(records[:half], shape), l.mergeAll(records[half:], shape), shape, l.Horizon)
	}
	return records[0]
}
