package node

import (
	"example.com/velocity/internal/cluster"
)

// purge takes erased identifiers out of the write-ahead log, whose recycled files would keep them for as long as it is quiet.
// Nothing records that on disk, so a node that has tombstones does it after each start.
type purge struct {
	done   *cluster.Map // whose tombstones are covered
	log    *sharedLog   // nil unless a purge is under way
	target *cluster.Map
}

// count returns how many of a map's tombstones are covered.
func (p *purge) count(m *cluster.Map) int {
	if p.done != nil && p.done.Resumed == m.Resumed {
		return p.done.Tombstones.Len()
	}
	return 0
}

// purgeJournal starts once every replica has the map's tombstones, after which none adds their identifiers to the log.
func (n *Node) purgeJournal() {
	p, log, m := &n.purge, n.journal.current.Load(), n.Map()
	switch wanted := m.Tombstones.Len(); {
	case p.count(m) >= wanted:
	case p.log != log:
		for _, r := range n.replicas() {
			if r.Shard != cluster.Control && r.Erasures().Logged < wanted {
				return
			}
		}
		p.log, p.target = log, m
		log.Purge()
	case log.Purged():
		p.log, p.done = nil, p.target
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
