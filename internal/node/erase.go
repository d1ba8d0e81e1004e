package node

import (
	"sync/atomic"

	"example.com/velocity/internal/cluster"
)

// purge takes erased identifiers out of the write-ahead log, whose recycled files would keep them for as long as it is quiet.
// Nothing records that on disk, so a node that has tombstones does it after each start.
type purge struct {
	done atomic.Int64 // the tombstones covered

	// The ticker's:
	log    *sharedLog // nil unless a purge is under way
	target int
}

// purgeJournal starts once every replica has the map's tombstones, after which none adds their identifiers to the log.
func (n *Node) purgeJournal() {
	p, log, wanted := &n.purge, n.journal.current.Load(), n.Map().Tombstones.Len()
	switch {
	case int(p.done.Load()) >= wanted:
	case p.log != log:
		for _, r := range n.replicas() {
			if r.Shard != cluster.Control && r.Erasures().Logged < wanted {
				return
			}
		}
		p.log, p.target = log, wanted
		log.Purge()
	case log.Purged():
		p.log = nil
		p.done.Store(int64(p.target))
	}
}

// ErasuresOffDisk counts the tombstones, from the oldest, whose identifiers are in none of the node's files.
func (s *Status) ErasuresOffDisk() int {
	clean := s.WALErasures
	for _, replica := range s.Shards {
		if replica.Shard != cluster.Control {
			clean = min(clean, replica.Erasures.Swept)
		}
	}
	return clean
}
