package runs

import (
	"iter"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A Log is the shard's log on disk. Its methods block, are safe for concurrent use, and pass over entries that have
// expired. They may visit an entry's rows in several pieces, each valid during its visit.
type Log interface {
	// First returns the oldest entry that hasn't expired. It doesn't block.
	First() uint64
	// Scan visits the entries from one index to another, inclusive.
	Scan(from, to uint64, visit func(index uint64, rows []byte) error) error
	// ScanAs is Scan for a job that can't wait behind the Batch ones.
	ScanAs(p host.Priority, from, to uint64, visit func(index uint64, rows []byte) error) error
	// Read visits some entries, whose indexes are in order. A request may be waiting for it.
	Read(indexes []uint64, visit func(index uint64, rows []byte) error) error
	// Before returns an index, less than through, after which every entry with an event of the given time or later lies.
	Before(time int64, through uint64) uint64
	// LoggedAt returns the log time of an entry with rows, or zero if it can't be read.
	LoggedAt(index uint64) int64
}

// A Search visits a range of the log, or at least those of its entries that have an identifier with one of some marks.
// It blocks, and is otherwise like Log's Scan.
type Search func(marks iter.Seq[event.Hash], from, to uint64, visit func(index uint64, rows []byte) error) error
