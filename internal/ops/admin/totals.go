package admin

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/upkeep"
)

// Totals are a node's figures over all its replicas but the control shard's. A lag is that of the worst.
type Totals struct {
	Ready    bool `json:"ready"`
	Replicas int  `json:"replicas"`
	Serving  int  `json:"serving"`

	PendingRows      int   `json:"pending_rows"`
	StreamBehind     int64 `json:"stream_behind"` // copies
	StreamLagMS      int64 `json:"stream_lag_ms"`
	RecomputeLagMS   int64 `json:"recompute_lag_ms"`  // the age of the oldest copy that no recompute covers
	LastRecomputeMS  int64 `json:"last_recompute_ms"` // Unix time; zero if there was none since the node started
	RecomputedCopies int64 `json:"recomputed_copies"`

	LiveKeys      int64  `json:"live_keys"`
	MemoryBytes   int64  `json:"memory_bytes"` // of the counters
	DiskBytes     int64  `json:"disk_bytes"`
	DiskFreeBytes int64  `json:"disk_free_bytes"`
	DiskError     string `json:"disk_error,omitempty"`
	Problem       string `json:"problem,omitempty"` // with its being a member
	ClockSkewMS   int64  `json:"clock_skew_ms"`     // the most by which a live peer's clock differs

	KeptLogs []string  `json:"kept_logs,omitempty"` // folders of logs that replicas have given up
	HeldLogs []HeldLog `json:"held_logs,omitempty"`

	CPU machine.CPUShortage `json:"cpu"`
}

// A HeldLog is one that some work keeps from expiring.
type HeldLog struct {
	Shard cluster.ShardID `json:"shard"`
	upkeep.Hold
}

// Total adds up a node's status.
func Total(s node.Status) Totals {
	t := Totals{Ready: s.Ready, DiskBytes: s.WALBytes, DiskFreeBytes: s.DiskFreeBytes, DiskError: s.WALError, Problem: s.Problem}
	t.KeptLogs, t.CPU = s.KeptLogs, s.CPU
	for _, replica := range s.Shards {
		if replica.Shard != cluster.Control {
			t.add(replica)
		}
	}
	for _, peer := range s.Peers {
		if peer.Alive {
			t.ClockSkewMS = max(t.ClockSkewMS, peer.SkewMillis, -peer.SkewMillis)
		}
	}
	return t
}

func (t *Totals) add(replica replica.Status) {
	t.Replicas++
	if replica.Phase == membership.Serving {
		t.Serving++
	}
	if replica.LogHeld.Owner != "" {
		t.HeldLogs = append(t.HeldLogs, HeldLog{replica.Shard, replica.LogHeld})
	}
	c := replica.Counts
	t.PendingRows += replica.PendingRows
	t.StreamBehind += c.StreamBehind
	t.StreamLagMS = max(t.StreamLagMS, c.StreamLag.Milliseconds())
	t.RecomputeLagMS = max(t.RecomputeLagMS, c.RecomputeLag.Milliseconds())
	t.LastRecomputeMS = max(t.LastRecomputeMS, c.LastRecompute)
	t.RecomputedCopies += c.RecomputedCopies
	t.LiveKeys += c.LiveKeys
	t.MemoryBytes += c.MemoryBytes
	t.DiskBytes += replica.Bytes()
}
