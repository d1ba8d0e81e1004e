package node

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// Status describes a node to operators.
type Status struct {
	ID         cluster.NodeID          `json:"id"`
	Ready      bool                    `json:"ready"`
	MapVersion uint64                  `json:"map_version"`
	MapResumed uint64                  `json:"map_resumed,omitempty"`
	Problem    string                  `json:"problem,omitempty"` // with its being a member, or with the cluster's role
	Removed    bool                    `json:"removed,omitempty"`
	Shards     []replica.Status        `json:"shards"`
	Peers      []membership.PeerStatus `json:"peers"`
	MostSeats  int                     `json:"most_seats,omitempty"` // that its memory allows

	WALBytes        int64  `json:"wal_bytes"`
	WALBacklogBytes int    `json:"wal_backlog_bytes"`
	WALError        string `json:"wal_error,omitempty"`
	DiskFreeBytes   int64  `json:"disk_free_bytes"`
	WALErasures     int    `json:"wal_erasures"` // the tombstones whose identifiers have left the write-ahead log

	// KeptLogs are the folders of logs from before an accepted risk, which may have the last copies of events.
	KeptLogs     []string `json:"kept_logs,omitempty"`
	KeptErasures int      `json:"kept_erasures"` // the tombstones whose identifiers are in none of them, and in no replica that has yet to be deleted

	CPU   machine.CPUShortage `json:"cpu,omitzero"` // which the server fills in
	Cache Cache               `json:"cache"`
	// Background is what the disk's scheduler has done since the start, by host.Priority.
	Background [host.Batch + 1]DiskWork `json:"-"`
}

// WhyNotReady returns the first cause, or "" if the node is ready.
func (s Status) WhyNotReady() string {
	if cause := cmp.Or(s.Problem, s.WALError); s.Ready {
		return ""
	} else if cause != "" {
		return cause
	}
	for _, r := range s.Shards {
		if r.WaitingFor != "" && r.Shard == cluster.Control {
			return "its replica of the control shard waits for " + r.WaitingFor
		} else if r.WaitingFor != "" {
			return fmt.Sprintf("its replica of shard %d waits for %s", r.Shard, r.WaitingFor)
		}
	}
	return "its replicas are still opening, or waiting for their votes"
}

// DiskWork counts bytes.
type DiskWork struct{ Read, Written int64 }

// Cache describes the resident records of a node's replicas, since each was last opened.
type Cache struct {
	Bytes  int64 `json:"bytes"`
	Hits   int64 `json:"hits"`   // touches of a key that didn't wait for its record
	Misses int64 `json:"misses"` // records that were sought in the runs
}

// Status describes the node and its replicas, the control shard's among them.
func (n *Node) Status() Status {
	m := n.Map()
	s := Status{ID: n.config.ID, Ready: n.Ready(), MapVersion: m.Version, MapResumed: m.Resumed, WALErasures: n.wal.Purged(m)}
	s.Problem, s.KeptLogs, s.KeptErasures = cmp.Or(n.maps.Forks.Problem(), n.problem(), n.uptime.Problem()), n.kept.Paths(), min(n.kept.Clean(m), n.sweptByLeavers())
	s.Removed, s.MostSeats = n.Removed(), n.config.MostSeats()
	s.WALBytes, s.WALBacklogBytes, s.DiskFreeBytes = n.wal.Sizes()
	if err := n.wal.Err(); err != nil {
		s.WALError = err.Error()
	} else if n.wal.NearlyFull() {
		s.WALError = writelog.ErrNearlyFull.Error()
	} else if err := cmp.Or(n.maps.Unsaved(), n.folder.Unsaved(), n.observers.Unsaved()); err != nil {
		s.WALError = err.Error()
	}
	for priority := range s.Background {
		totals := n.disk.Totals(host.Priority(priority))
		s.Background[priority] = DiskWork{totals.BytesRead.Load(), totals.BytesWritten.Load()}
	}
	for _, r := range n.replicas() {
		status := r.Status()
		status.ReliesOn = n.reliesOn(r)
		s.Shards = append(s.Shards, status)
		s.Cache = Cache{s.Cache.Bytes + status.Counts.ResidentBytes, s.Cache.Hits + status.Counts.Hits, s.Cache.Misses + status.Counts.Loads}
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

// problem says what keeps the node from being a working member of its cluster, or returns "".
func (n *Node) problem() string {
	switch m := n.Map(); {
	case m.Provisional():
		return "it has yet to find its cluster, and waits for a member's call or for `velocity init`"
	case !m.Founded:
		return "its cluster is being founded"
	case n.Removed():
		return "it was removed from the cluster, and can join again with an empty folder"
	case n.maps.Forks.Silences():
		return maps.ErrForkUnrecorded.Error()
	case n.maps.Founding.HasRival(n.config.Host.Now()):
		return "it answers nothing while a node of another cluster with this name and secret calls it a member; its log says which"
	case !n.calls.Reached() && len(n.replicas()) == 0:
		return "it has yet to reach another member"
	}
	return ""
}

// Traffic returns the totals so far.
func (n *Node) Traffic() traffic.Totals {
	n.traffic.Door = n.doors.Totals()
	return n.traffic
}

// reliesOn adds the nodes that the map gives a replica's shard to those that its log does.
// One that has failed names none, like a node that is down, since it can't learn that the shard has let a node go.
func (n *Node) reliesOn(r *replica.Replica) []cluster.NodeID {
	if r.Failed() {
		return nil
	}
	nodes := r.ReliesOn()
	for _, m := range []*cluster.Map{n.Map(), n.maps.Saved()} {
		if m.Shard(r.Shard()) != nil {
			nodes = append(nodes, m.Shard(r.Shard()).Nodes()...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// ErasuresOffDisk counts the tombstones, from the oldest, whose identifiers are in none of the node's files.
func (s *Status) ErasuresOffDisk() int {
	clean := min(s.WALErasures, s.KeptErasures)
	for _, replica := range s.Shards {
		if replica.Shard != cluster.Control {
			clean = min(clean, replica.Erasures.Swept)
		}
	}
	return clean
}
