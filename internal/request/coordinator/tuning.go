package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
)

// A tuning is the settings that depend on the cluster's size.
type tuning struct {
	// frameBytes keeps a burst from becoming one long wait for all its calls.
	frameBytes int
	// confirmWithin is how long confirmations wait for a frame to ride on. It is well short of a replica's patience.
	confirmWithin time.Duration
	// extraRoundTrips are added to the waits before a part is sent again, where frames are further apart than those.
	extraRoundTrips int

	// An answer is slow if it takes queueAllowance longer than the quickest call has. Confirmations then come late enough
	// for replicas to start forwarding events, which is more work for a cluster that has too much.
	queueAllowance time.Duration
	// A shard whose every answer has been slow for slowFor is overloaded.
	slowFor time.Duration
	// leastLimit calls are let through even so, since a shard can be slow for other reasons.
	leastLimit float64
}

var smallCluster = tuning{
	frameBytes: 24 << 10, confirmWithin: 60 * time.Millisecond,
	queueAllowance: 60 * time.Millisecond, slowFor: 250 * time.Millisecond, leastLimit: 16,
}

// tuningFor lets frames be fewer in a large cluster. It also limits sooner and further there,
// because the windows of all callers together can pile up on one slow shard.
func tuningFor(m *cluster.Map) tuning {
	if !m.Large() {
		return smallCluster
	}
	const leastOnAllShards = 800
	return tuning{
		frameBytes: 64 << 10, confirmWithin: 200 * time.Millisecond, extraRoundTrips: 3,
		queueAllowance: 40 * time.Millisecond, slowFor: 100 * time.Millisecond,
		leastLimit: min(max(leastOnAllShards/float64(len(m.Shards)), 2), smallCluster.leastLimit),
	}
}

// limitTuning keeps the looser limits for a caller with few calls on each shard. A few slow answers are all that it
// sees of a shard, and it has no queue there to cut.
func (c *Coordinator) limitTuning() *tuning {
	const busyCallsPerShard = 3
	if len(c.active) < busyCallsPerShard*len(c.shards) {
		return &smallCluster
	}
	return &c.tuning
}
