package delivery

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

const (
	// bulkGrowth is how many times its size a row may take in the counters. The most is for a slim copy of an id that has
	// left RAM, which gets a history. Every row of a backfill is one.
	bulkGrowth = 6
	// OldCopyCost is about how many new rows take as long to count as one whose id is in the log. Most of a retiring shard's are such.
	OldCopyCost = 16
	// leastStep is taken as if it didn't grow, since fewer bytes cost as much to log and to stream.
	leastStep = 4 << 10
)

// growthOf returns the memory that so many bytes of rows may take beyond their size.
func growthOf(bytes int) int { return (bulkGrowth - 1) * max(bytes-leastStep, 0) }

// BulkStep returns about the most bytes in one offer, given a replica's memory for counters.
// A leader takes an offer whole, so even with its growth it must fit between counters.Store's NearlyFull and Full.
func BulkStep(memory int64) int {
	return int(min(memory/96, max(memory/32/bulkGrowth, leastStep), ImportStep))
}

// An offer is taken only once a majority has saved it and said so, which lasts about three beats. The window covers that.
const (
	leastWindow, mostWindow = 32 * leastStep, 32 << 20
	offerOverhead           = 128
)

// Window returns how many bytes a replay may have under way, given a replica's memory for counters, and how many share a receiver.
func Window(memory int64, sharers int) int {
	return max(int(min(memory/8, mostWindow))/sharers, leastWindow)
}

// SeatsOfANode returns about how many replicas share one.
func SeatsOfANode(m *cluster.Map) int { return max(len(m.Shards)*m.Seats()/len(m.Nodes), 1) }

// WindowTaken returns an offer's share of a Window.
func WindowTaken(rows []byte) int { return len(rows) + offerOverhead }

// RowLists are the rows for one shard, in a list for each offer.
type RowLists [][]byte

// RowsByShard are the rows for several.
type RowsByShard map[cluster.ShardID]RowLists

// Add appends a row. Once the shard's last list has step bytes, it starts another, with the given capacity.
func (r RowsByShard) Add(to cluster.ShardID, flags event.RowFlags, groups event.GroupMask, encoded []byte, step, capacity int) {
	lists := r[to]
	if len(lists) == 0 || len(lists[len(lists)-1]) >= step {
		lists = append(lists, make([]byte, 0, capacity))
		r[to] = lists
	}
	last := &lists[len(lists)-1]
	*last = event.AppendRow(*last, flags, groups, encoded)
}

// Bytes returns the size of all the rows.
func (r RowsByShard) Bytes() (bytes int) {
	for _, lists := range r {
		for _, rows := range lists {
			bytes += len(rows)
		}
	}
	return bytes
}
