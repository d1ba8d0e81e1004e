package runs

import (
	"bytes"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/model/event"
)

// A Log is the shard's log on disk. Its methods block, are safe for concurrent use, and pass over entries that have
// expired. They may visit an entry's rows in several pieces, each valid during its visit.
type Log interface {
	// First returns the oldest entry that hasn't expired. It doesn't block.
	First() uint64
	// Scan visits the entries from one index to another, inclusive.
	Scan(from, to uint64, visit func(index uint64, rows []byte) error) error
	// Read visits some entries, whose indexes are in order. A request may be waiting for it.
	Read(indexes []uint64, visit func(index uint64, rows []byte) error) error
	// Before returns an index, less than through, after which every entry with an event of the given time or later lies.
	Before(time int64, through uint64) uint64
}

// Copies returns, by id and in log order, at least the rows that decide the figures of what is sought. It sorts that.
func (r *Reader) Copies(log Log, sought []ids.Sought) (copies map[event.Hash][]ids.Copy, err error) {
	slices.SortFunc(sought, func(a, b ids.Sought) int { return a.ID.Compare(b.ID) })
	var indexes, listed []uint64
	var names []event.Hash
	copies = map[event.Hash][]ids.Copy{}
	for _, s := range sought {
		if listed, err = r.Indexes(listed, s.ID); err != nil {
			return nil, err
		} else if len(listed) > 0 {
			copies[s.ID], indexes = nil, append(indexes, listed...)
		}
		if slices.Contains(listed, ids.ByKey) {
			names = append(append(names, ids.EarliestName(s.ID)), s.Names...)
		}
	}
	slices.SortFunc(names, event.Hash.Compare)
	for _, name := range slices.Compact(names) {
		if listed, err = r.Indexes(listed, name); err != nil {
			return nil, err
		}
		indexes = append(indexes, listed...)
	}
	indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return index == ids.ByKey || index == ids.Complete })
	slices.Sort(indexes)
	var row event.Row
	return copies, log.Read(slices.Compact(indexes), func(index uint64, rows []byte) error {
		for len(rows) > 0 {
			size, err := row.Decode(rows)
			if err != nil {
				return err
			}
			if found, isWanted := copies[row.Event.Copy.ID()]; isWanted {
				copies[row.Event.Copy.ID()] = append(found, ids.Copy{Row: bytes.Clone(rows[:size]), Index: index})
			}
			rows = rows[size:]
		}
		return nil
	})
}
