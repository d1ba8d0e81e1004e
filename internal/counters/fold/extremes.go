package fold

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/offheap"
)

// A copy can't be taken back out of a max, a first_seen or a last_seen. If it is among the fold's own rows, it is left
// out in the first place. If it is in an earlier run, and is its bucket's extreme, the bucket is counted again from the log.

// An extreme is what one copy puts in one such feature.
type extreme struct {
	bit         uint8
	time, value int64
}

func extremeOf(shape *record.Shape, bit uint8, time int64, amounts [feature.MaxOperands]int64) extreme {
	if f := shape.Family.Features[bit]; f.Kind == feature.Max {
		return extreme{bit, time, amounts[f.Operand]}
	}
	return extreme{bit, time, time}
}

// extremesIn returns what a change adds to or takes from its key's extremes.
func extremesIn(c *record.Change) (all []extreme) {
	var e record.Edit
	e.Set(c)
	for m := c.Features & c.Shape.Extremes; m != 0; m &= m - 1 {
		all = append(all, extremeOf(c.Shape, uint8(bits.TrailingZeros8(m)), c.Time, e.Amounts))
	}
	return all
}

func (f *Fold) noteUndo(c *record.Change) {
	for _, x := range extremesIn(c) {
		if f.undone[c.Key] == nil {
			f.undone[c.Key] = map[extreme]int{}
		}
		f.undone[c.Key][x]++
	}
}

func leaveOutUndone(e *record.Edit, shape *record.Shape, undone map[extreme]int) {
	for m := e.Features & shape.Extremes; m != 0; m &= m - 1 {
		if x := extremeOf(shape, uint8(bits.TrailingZeros8(m)), e.Time, e.Amounts); undone[x] > 0 {
			undone[x]--
			e.Features &^= 1 << x.bit
		}
	}
}

func (f *Fold) noteDisplaced(changes []record.Change) {
	for _, c := range changes {
		if c.Undo && c.Features&c.Shape.Extremes != 0 && c.Shape.Until(c.Time) > f.Horizon {
			f.displaced = append(f.displaced, c)
		}
	}
}

// A bucket is one of an extreme, and counts the values of its events.
type bucket struct {
	shape  *record.Shape
	bit    uint8
	start  int64
	values map[int64]int
}

// doubtfulBuckets returns, by key, the buckets in which the earlier runs have a displaced copy's value.
func (f *Fold) doubtfulBuckets() (map[event.Hash][]*bucket, error) {
	doubtful := map[event.Hash][]*bucket{}
	for _, c := range f.displaced {
		earlier, err := f.earlier.Record(runs.Keys, c.Key)
		if err != nil {
			return nil, err
		}
		for _, x := range extremesIn(&c) {
			of := c.Shape.Family.Features[x.bit]
			stored := record.Bucket{Feature: of, Start: of.BucketStart(x.time), Value: x.value}
			listed := slices.ContainsFunc(doubtful[c.Key], func(b *bucket) bool { return b.bit == x.bit && b.start == stored.Start })
			if !listed && slices.Contains(f.editor.AppendBuckets(nil, earlier, c.Shape, f.Horizon), stored) {
				doubtful[c.Key] = append(doubtful[c.Key], &bucket{c.Shape, x.bit, stored.Start, map[int64]int{}})
			}
		}
	}
	return doubtful, nil
}

// recountDisplaced returns, by key, the records that set those buckets right.
func (f *Fold) recountDisplaced(info runs.Info) (map[event.Hash][][]byte, error) {
	doubtful, err := f.doubtfulBuckets()
	if len(doubtful) == 0 || err != nil {
		return nil, err
	}
	copies, err := f.copiesOn(doubtful, info)
	if err != nil {
		return nil, err
	}
	index := ids.New(runs.IDFilter(nil), offheap.ForJobs)
	defer index.Free()
	for _, c := range copies {
		for _, change := range changesOf(index, c, f.Rules) {
			tally(doubtful[change.Key], &change)
		}
	}
	replacements := map[event.Hash][][]byte{}
	for key, buckets := range doubtful {
		for _, b := range buckets {
			maps.DeleteFunc(b.values, func(_ int64, events int) bool { return events == 0 })
			replacements[key] = append(replacements[key], f.editor.Replacement(nil, b.shape, b.bit, b.start, slices.Collect(maps.Keys(b.values))))
		}
	}
	return replacements, nil
}

func changesOf(index *ids.Index, c ids.Copy, rules *record.Rules) []record.Change {
	if verdicts := index.Add(nil, &ids.Batch{Rows: c.Row}, rules, 0); verdicts != nil {
		return verdicts[0].Changes
	}
	var row event.Row
	_, _ = row.Decode(c.Row) // it has been decoded before
	return rules.AppendChanges(nil, &row)
}

func tally(buckets []*bucket, c *record.Change) {
	for _, x := range extremesIn(c) {
		for _, b := range buckets {
			switch {
			case b.bit != x.bit || b.start != c.Shape.Family.Features[x.bit].BucketStart(x.time):
			case c.Undo:
				b.values[x.value]--
			default:
				b.values[x.value]++
			}
		}
	}
}

// copiesOn returns the rows on some keys since the oldest of their buckets began, and all other copies of those ids.
func (f *Fold) copiesOn(doubtful map[event.Hash][]*bucket, info runs.Info) (copies []ids.Copy, _ error) {
	after := info.After
	for _, buckets := range doubtful {
		for _, b := range buckets {
			after = min(after, f.Log.Before(b.start, info.Through))
		}
	}
	var row event.Row
	var wanted []ids.Sought
	err := f.Log.Scan(after+1, info.Through, func(index uint64, rows []byte) error {
		for len(rows) > 0 {
			size, err := row.Decode(rows)
			if err != nil {
				return err
			}
			f.changes = f.Rules.AppendChanges(f.changes[:0], &row)
			sought := ids.Sought{ID: row.Event.Copy.ID()}
			for i := range f.changes {
				if c := &f.changes[i]; doubtful[c.Key] != nil {
					sought.Names = append(sought.Names, ids.Name(&row.Event, c))
				}
			}
			if sought.Names != nil {
				copies, wanted = append(copies, ids.Copy{Row: bytes.Clone(rows[:size]), Index: index}), append(wanted, sought)
			}
			rows = rows[size:]
		}
		return f.Pace()
	})
	if err != nil {
		return nil, err
	}
	earlier, err := f.Base.Covering(after).NewReader(f.Rules, f.Horizon).Copies(f.Log, wanted)
	for _, list := range earlier {
		copies = append(copies, list...)
	}
	return copies, err
}
