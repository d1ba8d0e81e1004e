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

// Copies returns the rows that the runs name for some ids, each list in log order. It sorts the ids.
func (r *Reader) Copies(log Log, wanted []event.Hash) (copies map[event.Hash][]ids.Copy, err error) {
	slices.SortFunc(wanted, event.Hash.Compare)
	var indexes []uint64
	copies = map[event.Hash][]ids.Copy{}
	for _, id := range wanted {
		before := len(indexes)
		if indexes, err = r.AppendIndexes(indexes, id); err != nil {
			return nil, err
		} else if len(indexes) > before {
			copies[id] = nil
		}
	}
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
