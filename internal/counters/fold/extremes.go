package fold

import (
	"cmp"
	"maps"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// An extreme, a last or a same keeps only a shortlist of its events, and can't be subtracted from. So a copy that has lost its place
// among the fold's own rows is left out in the first place. For one in an earlier run, the fold states that run's shortlist anew without it.
// If that then falls short, an exact run has it counted again from the log (recount.go).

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

// losses are, by key, the copies that have lost their place in an extreme.
type losses struct {
	undone    map[event.Hash]map[extreme]int
	displaced map[event.Hash][]place // those that are in Base instead
}

func newLosses() losses { return losses{map[event.Hash]map[extreme]int{}, map[event.Hash][]place{}} }

// takeLosses empties others.
func (x losses) takeLosses(others losses) {
	for key, undone := range others.undone {
		for lost, times := range x.undone[key] {
			undone[lost] += times
		}
		x.undone[key] = undone
	}
	for key, places := range others.displaced {
		x.displaced[key] = append(x.displaced[key], places...)
	}
	clear(others.undone)
	clear(others.displaced)
}

func (l *lane) noteUndo(c *record.Change) {
	eachExtreme(c, func(x extreme) {
		if l.lost.undone[c.Key] == nil {
			l.lost.undone[c.Key] = map[extreme]int{}
		}
		l.lost.undone[c.Key][x]++
	})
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

// A place is an extreme on a key.
type place struct {
	shape *record.Shape
	key   event.Hash
	extreme
}

// A balance is how often the verdicts on one id have added each extreme, less how often they have taken it back.
type balance map[place]int

func (b balance) note(changes []record.Change, horizon int64) {
	for i := range changes {
		c, step := &changes[i], 1
		if c.Undo {
			step = -1
		}
		if !c.Trace && c.Shape.Until(c.Time) > horizon {
			eachExtreme(c, func(x extreme) { b[place{c.Shape, c.Key, x}] += step })
		}
	}
}

// noteDisplaced empties a balance. What was taken back without being added is in the earlier runs.
func (l *lane) noteDisplaced(b balance) {
	for at, times := range b {
		if times < 0 {
			l.lost.undone[at.key][at.extreme]--
			l.lost.displaced[at.key] = append(l.lost.displaced[at.key], at)
		}
	}
	clear(b)
}

func (f *Fold) displacedKeys() []event.Hash {
	return slices.SortedFunc(maps.Keys(f.displaced), event.Hash.Compare)
}

// A restated shortlist is one that the fold states anew.
type restated struct {
	*record.Shortlist
	// recounted says that it has the fold's rows too, and not only those of the earlier runs.
	recounted bool
}

func (b *restated) holds(x extreme) bool { return b.Feature.Bit == x.bit && b.Holds(x.Time) }

// restate takes the displaced copies out of the earlier runs' shortlists.
func (l *lane) restate() error {
	for _, key := range l.displacedKeys() {
		earlier, err := l.earlier.Record(runs.Keys, key)
		if err != nil {
			return err
		}
		places := l.displaced[key]
		slices.SortFunc(places, func(a, b place) int {
			return cmp.Or(cmp.Compare(a.bit, b.bit), cmp.Compare(a.Time, b.Time), cmp.Compare(b.Value, a.Value), cmp.Compare(a.ID, b.ID))
		})
		var b *restated
		paged := l.editor.Page(earlier, places[0].shape, 0)
		for _, at := range places {
			if of := at.shape.Group.Features[at.bit]; at.Time < of.WindowStart(l.Horizon) {
				continue
			} else if b == nil || !b.holds(at.extreme) {
				b = &restated{Shortlist: l.editor.Shortlist(paged, at.bit, at.Time, l.Horizon)}
				l.restated[key] = append(l.restated[key], b)
			}
			b.Remove(at.Entry)
		}
		if err := l.Pace(); err != nil {
			return err
		}
	}
	return nil
}

// withRestated returns what the fold's rows add to a key, given the sum of their changes.
func (l *lane) withRestated(key event.Hash, sum []byte) []byte {
	var before, after [][]byte
	for _, b := range l.restated[key] {
		if replacement := b.AppendReplacement(nil); b.recounted {
			after = append(after, replacement)
		} else {
			before = append(before, replacement)
		}
	}
	return l.mergeAll(slices.Concat(before, [][]byte{sum}, after), l.Rules.ShapeOf(sum))
}

// mergeAll goes by halves, so that no bucket is decoded more than a few times.
func (l *lane) mergeAll(records [][]byte, shape *record.Shape) []byte {
	if half := len(records) / 2; half > 0 {
		return l.editor.Merge(nil, l.mergeAll(records[:half], shape), l.mergeAll(records[half:], shape), shape, l.Horizon)
	}
	return records[0]
}
