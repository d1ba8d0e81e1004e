package fold

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A max, a first_seen or a last_seen can't be subtracted from. So a copy that has lost its place among the fold's own rows
// is left out in the first place. For one in an earlier run, the fold states that run's bucket anew without it.
// If that leaves the bucket unsure, an exact run has it counted again from the log (recount.go).

// An extreme is what one copy puts in one such feature.
type extreme struct {
	bit         uint8
	time, value int64
}

func extremeOf(shape *record.Shape, bit uint8, time int64, amounts [feature.MaxOperands]int64) extreme {
	if f := shape.Group.Features[bit]; f.Kind.Input() == feature.OfAmounts {
		return extreme{bit, time, amounts[f.Operand]}
	}
	return extreme{bit, time, time}
}

// eachExtreme visits what a change adds to or takes from its key's extremes.
func eachExtreme(c *record.Change, visit func(extreme)) {
	var e record.Edit
	e.Set(c)
	for m := c.Features & c.Shape.Extremes; m != 0; m &= m - 1 {
		visit(extremeOf(c.Shape, uint8(bits.TrailingZeros8(m)), c.Time, e.Amounts))
	}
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
		e.Features &^= shape.Extremes
	}
	for m := e.Features & shape.Extremes; m != 0; m &= m - 1 {
		if x := extremeOf(shape, uint8(bits.TrailingZeros8(m)), e.Time, e.Amounts); undone[x] > 0 {
			undone[x]--
			e.Features &^= 1 << x.bit
		}
	}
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

// A bucket is one of an extreme, which the fold states anew.
type bucket struct {
	shape *record.Shape
	of    *feature.Feature
	start int64
	record.Ranking
	// recounted says that the ranking has the fold's rows too, and not only those of the earlier runs.
	recounted bool
}

func (b *bucket) holds(x extreme) bool {
	return b.of.Bit == x.bit && b.of.BucketStart(x.time) == b.start
}

// restate takes the displaced copies out of the earlier runs' buckets.
func (l *lane) restate() error {
	for _, key := range l.displacedKeys() {
		earlier, err := l.earlier.Record(runs.Keys, key)
		if err != nil {
			return err
		}
		places := l.displaced[key]
		slices.SortFunc(places, func(a, b place) int {
			return cmp.Or(cmp.Compare(a.bit, b.bit), cmp.Compare(a.time, b.time), cmp.Compare(b.value, a.value))
		})
		var b *bucket
		paged := l.editor.Page(earlier, places[0].shape, 0)
		for _, at := range places {
			if of := at.shape.Group.Features[at.bit]; at.time < of.WindowStart(l.Horizon) {
				continue
			} else if b == nil || !b.holds(at.extreme) {
				b = &bucket{shape: at.shape, of: of, start: of.BucketStart(at.time), Ranking: l.editor.Ranking(paged, at.bit, at.time)}
				l.restated[key] = append(l.restated[key], b)
			}
			b.Remove(at.value)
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
		if replacement := l.editor.Replacement(nil, b.shape, b.of.Bit, b.Ranking); b.recounted {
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
