package fold

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// Write makes the run that follows Base and ends at an entry. Only an exact one recounts the extremes that it displaces.
func (f *Fold) Write(folder *runs.Folder, info runs.Info) (*runs.Run, error) {
	if err := f.resolve(); err != nil {
		return nil, err
	}
	info.First, info.Last = f.first, f.last
	var replacements map[event.Hash][][]byte
	if info.Exact {
		var err error
		if replacements, err = f.recountDisplaced(info); err != nil {
			return nil, err
		}
	} else {
		for _, c := range f.displaced {
			info.Displaced = append(info.Displaced, c.Key)
		}
	}
	w := folder.NewWriter(f.Priority, info)
	add := func(key event.Hash, shape *record.Shape, sum []byte) error {
		for _, replacement := range replacements[key] {
			sum = f.editor.Merge(nil, sum, replacement, shape, f.Horizon)
		}
		w.Add(key, sum, shape.Until(record.Newest(sum)))
		return w.Err()
	}
	err := f.writeIDs(w)
	if err == nil {
		w.Begin(runs.Members, f.members.items)
		err = f.eachMember(add)
	}
	if err == nil {
		w.Begin(runs.Keys, f.keys.items)
		err = f.eachKey(add)
	}
	return w.Finish(err)
}

// Records returns, for some keys and members, the sum of Base and the rows. It takes the place of Write.
func (f *Fold) Records(wanted map[event.Hash]runs.Table) (map[event.Hash][]byte, error) {
	records := map[event.Hash][]byte{}
	for _, key := range slices.SortedFunc(maps.Keys(wanted), event.Hash.Compare) {
		earlier, err := f.earlier.Record(wanted[key], key)
		if err != nil {
			return nil, err
		}
		records[key] = slices.Clone(earlier)
	}
	add := func(key event.Hash, shape *record.Shape, sum []byte) error {
		if earlier, isWanted := records[key]; isWanted {
			records[key] = f.editor.Merge(nil, earlier, sum, shape, f.Horizon)
		}
		return nil
	}
	err := f.resolve()
	if err == nil {
		err = f.eachMember(add)
	}
	if err == nil {
		err = f.eachKey(add)
	}
	return records, err
}

func (f *Fold) writeIDs(w *runs.Writer) error {
	var indexes []uint64
	var value []byte
	w.Begin(runs.IDs, f.ids.items)
	return f.ids.each(f.Pace, func(g *group) error {
		indexes = indexes[:0]
		for i := range g.places {
			index, _ := binary.Uvarint(g.body(i))
			indexes = append(indexes, index)
		}
		if len(indexes) > 1 {
			slices.Sort(indexes)
			indexes = slices.Compact(indexes)
		}
		value = runs.AppendIndexes(value[:0], w.After, indexes)
		w.Add(g.key, value, math.MaxInt64)
		return w.Err()
	})
}

type visitor func(key event.Hash, shape *record.Shape, sum []byte) error

// apply makes an edit to the sum so far, which may be nil. The result is valid until the call after next.
func (f *Fold) apply(sum []byte, shape *record.Shape, e *record.Edit) []byte {
	f.room[0], f.room[1] = f.room[1], f.editor.Apply(f.room[0][:0], sum, shape, e, f.Horizon)
	return f.room[1]
}

// eachMember also sorts each member's move to another bucket of its key, so it comes before eachKey.
func (f *Fold) eachMember(visit visitor) error {
	var e record.Edit
	var whole []byte
	return f.members.each(f.Pace, func(g *group) error {
		var shape *record.Shape
		var sum, key []byte
		for i := range g.places {
			shape, key = f.readItem(&e, g.body(i))
			sum = f.apply(sum, shape, &e)
		}
		earlier, err := f.earlier.Record(runs.Members, g.key)
		if err != nil {
			return err
		}
		now := sum
		if earlier != nil {
			whole = f.editor.Merge(whole[:0], earlier, sum, shape, f.Horizon)
			now = whole
		}
		if m := (record.Move{From: shape.LastBucket(earlier, f.Horizon), To: shape.LastBucket(now, f.Horizon)}); m.From != m.To {
			f.addMove(event.ReadHash(key), shape.Key(), record.Newest(now), e.Features, m)
		}
		return visit(g.key, shape, sum)
	})
}

func (f *Fold) eachKey(visit visitor) error {
	var e record.Edit
	return f.keys.each(f.Pace, func(g *group) error {
		var shape *record.Shape
		var sum []byte
		undone := f.undone[g.key]
		for i := range g.places {
			if shape, _ = f.readItem(&e, g.body(i)); undone != nil && !e.Undo {
				leaveOutUndone(&e, shape, undone)
			}
			sum = f.apply(sum, shape, &e)
		}
		return visit(g.key, shape, sum)
	})
}
