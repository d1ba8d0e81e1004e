package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

// laggardAfter is how many entries behind a replica may be before the others stop listing what it lacks.
const laggardAfter = 256

// A shardView is what the coordinator has lately seen of a shard.
type shardView struct {
	applied [cluster.MaxSeats]uint64
	// since is an index that all but a lagging replica have applied, so their lists of recent entries can start after it.
	since        uint64
	troubleSince time.Duration // zero while its last call went well
	limit        limit
	leader       cluster.NodeID // the last to say so
}

func (c *Coordinator) wouldOverload(call *Call, now time.Duration) bool {
	for i := range call.parts {
		if c.shards[call.parts[i].Shard].limit.reached(call, now) {
			return true
		}
	}
	return false
}

func (v *shardView) observe(s *wire.Standing) {
	if s.Seats == 0 || v.applied[s.Seat] == s.Applied {
		return
	}
	v.applied[s.Seat] = s.Applied
	sorted := v.applied
	slices.Sort(sorted[:s.Seats])
	// What a majority has applied is the most that can be asked of a quorum.
	v.since = sorted[max(int(s.Seats)-cluster.Majority(int(s.Seats)), 0)]
	for _, applied := range sorted[:s.Seats] {
		if applied+laggardAfter >= v.since {
			v.since = min(v.since, applied)
			return
		}
	}
}

// troubleFor returns how long the shard's calls have gone badly, or zero.
func (v *shardView) troubleFor(now time.Duration) time.Duration {
	if v.troubleSince == 0 {
		return 0
	}
	return max(now-v.troubleSince, 0) // a caller may have read the clock before the trouble began
}

// countInFlight adds a call to its shards' counts, or takes it away.
func (c *Coordinator) countInFlight(call *Call, change int) {
	for i := range call.parts {
		c.shards[call.parts[i].Shard].limit.inFlight += change
	}
}
