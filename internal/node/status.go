package node

import (
	"slices"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// Status describes a node to operators.
type Status struct {
	ID         cluster.NodeID          `json:"id"`
	Ready      bool                    `json:"ready"`
	MapVersion uint64                  `json:"map_version"`
	MapResumed uint64                  `json:"map_resumed,omitempty"`
	Shards     []replica.Status        `json:"shards"`
	Peers      []membership.PeerStatus `json:"peers"`

	WALBytes        int64  `json:"wal_bytes"`
	WALBacklogBytes int    `json:"wal_backlog_bytes"`
	WALError        string `json:"wal_error,omitempty"`
	DiskFreeBytes   int64  `json:"disk_free_bytes"`
	WALErasures     int    `json:"wal_erasures"` // the tombstones whose identifiers have left the write-ahead log

	Cache coldstore.CacheStats `json:"cache"`
}

// Status describes the node and its replicas, the control shard's among them.
func (n *Node) Status() Status {
	log, m := n.journal.current.Load(), n.Map()
	s := Status{
		ID: n.config.ID, Ready: n.Ready(), MapVersion: m.Version, MapResumed: m.Resumed,
		WALBytes: log.Size(), DiskFreeBytes: n.journal.free.Load(),
	}
	s.WALBacklogBytes, _ = log.Backlog()
	s.Cache = n.budget.CacheStats()
	s.WALErasures = n.purge.count(m)
	if err := log.Err(); err != nil {
		s.WALError = err.Error()
	} else if n.journal.nearlyFull() {
		s.WALError = errNearlyFull.Error()
	}
	for _, r := range n.replicas() {
		status := r.Status()
		s.Shards = append(s.Shards, status)
		for _, p := range status.Peers {
			if i := slices.IndexFunc(s.Peers, func(o membership.PeerStatus) bool { return o.Node == p.Node }); i < 0 {
				s.Peers = append(s.Peers, p)
			} else if p.Alive {
				s.Peers[i] = p
			}
		}
	}
	return s
}
