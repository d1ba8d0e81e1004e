package node

import (
	"math/bits"
	"time"

	"example.com/velocity/internal/node/door"
	"example.com/velocity/internal/replica/serve"
	"example.com/velocity/internal/transport/wire"
)

// Reply times are kept in microseconds, in four buckets to each doubling. The last bucket has all past 7.3 s.
const (
	BucketsPerDoubling = 4
	latencyBuckets     = 22 * BucketsPerDoubling
)

// Latencies counts calls by the time from the start of work on their frame to its last reply, which includes the sync and
// the cover. That leaves out the network, and waiting to be read. A call counts once for each of the node's shards that it is on.
type Latencies [latencyBuckets]uint64

// LatencyBound returns the time below which a bucket's calls were answered.
func LatencyBound(bucket int) time.Duration {
	shift := max(bucket/BucketsPerDoubling-1, 0)
	return time.Duration(bucket-shift*BucketsPerDoubling+1) << shift * time.Microsecond
}

func latencyBucket(took time.Duration) int {
	micros := uint64(took.Microseconds())
	shift := max(bits.Len64(micros)-bits.Len(BucketsPerDoubling), 0)
	return min(shift*BucketsPerDoubling+int(micros>>shift), latencyBuckets-1)
}

// Calls returns the number of calls in all buckets.
func (l *Latencies) Calls() (calls uint64) {
	for _, n := range l {
		calls += n
	}
	return calls
}

// since returns the calls that earlier totals lack.
func (l *Latencies) since(earlier *Latencies) *Latencies {
	later := *l
	for i, n := range earlier {
		later[i] -= n
	}
	return &later
}

// Quantile returns a time below which that share of the calls were answered, or 0 if there were none.
func (l *Latencies) Quantile(share float64) time.Duration {
	wanted, seen := share*float64(l.Calls()), uint64(0)
	for bucket, n := range l {
		seen += n
		if n > 0 && float64(seen) >= wanted {
			return LatencyBound(bucket)
		}
	}
	return 0
}

// Traffic is what coordinators, in Go clients and in nodes, have asked of a node since it started.
type Traffic struct {
	// HomeEvents leaves out resends. An event has one home shard, so it counts on each replica of that shard alone.
	HomeEvents uint64        `json:"home_events"`
	Frames     uint64        `json:"frames"`
	Latencies  Latencies     `json:"latencies"`
	Waited     time.Duration `json:"waited_ns"` // by all calls together
	// LateCalls were read over lateAfter after they were made, by their caller's clock. Overload shows here first.
	LateCalls uint64      `json:"late_calls"`
	Door      door.Totals `json:"door,omitzero"`

	declined, overloaded uint64 // frames, and those of them that there was no room for
	strained             uint64 // ticks of replicas that had callers hold their writes back, for lack of cores
}

const lateAfter = 500 * time.Millisecond

func (t *Traffic) note(q *serve.Request, homes int) {
	t.Frames++
	if q.AsOf < q.Wall-lateAfter.Milliseconds() {
		t.LateCalls += uint64(q.Count)
	}
	if q.Kind == wire.Write && q.Flags&wire.Again == 0 {
		t.HomeEvents += uint64(homes)
	}
}

func (t *Traffic) noteRefusal(why wire.Refusal) {
	if t.declined++; why == wire.Overloaded {
		t.overloaded++
	}
}

func (t *Traffic) noteAnswered(calls int, took time.Duration) {
	t.Latencies[latencyBucket(took)] += uint64(calls)
	t.Waited += took * time.Duration(calls)
}

// Traffic returns the totals so far.
func (n *Node) Traffic() Traffic {
	n.traffic.Door = n.doors.Totals()
	return n.traffic
}

// Declined returns how many frames the replicas have had no room for, or zero while the loop is held up.
func (o Operator) Declined() uint64 {
	const patience = 100 * time.Millisecond
	frames, _ := askWithin(o, patience, func() uint64 { return o.node.traffic.overloaded })
	return frames
}
