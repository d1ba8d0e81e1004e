// Package traffic counts the calls that a node has served, and how long they took. Metrics show that, and imports set their pace by it.
package traffic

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

// Since returns the calls that earlier totals lack.
func (l *Latencies) Since(earlier *Latencies) *Latencies {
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

// Totals are what coordinators, in Go clients and in nodes, have asked of a node since it started.
type Totals struct {
	// HomeEvents leaves out resends. An event has one home shard, so it counts on each replica of that shard alone.
	HomeEvents uint64        `json:"home_events"`
	Frames     uint64        `json:"frames"`
	Latencies  Latencies     `json:"latencies"`
	Waited     time.Duration `json:"waited_ns"` // by all calls together
	// LateCalls were read over lateAfter after they were made, by their caller's clock. Overload shows here first.
	LateCalls uint64      `json:"late_calls"`
	Door      door.Totals `json:"door,omitzero"`

	Declined, Overloaded uint64 `json:"-"` // frames, and those of them that there was no room for
	Strained             uint64 `json:"-"` // ticks of replicas that had callers hold their writes back, for lack of cores
}

const lateAfter = 500 * time.Millisecond

// NoteFrame counts a frame, of whose rows so many are on their home shard.
func (t *Totals) NoteFrame(q *serve.Request, homes int) {
	t.Frames++
	if q.AsOf < q.Wall-lateAfter.Milliseconds() {
		t.LateCalls += uint64(q.Count)
	}
	if q.Kind == wire.Write && q.Flags&wire.Again == 0 {
		t.HomeEvents += uint64(homes)
	}
}

// NoteRefusal counts a frame that was declined.
func (t *Totals) NoteRefusal(why wire.Refusal) {
	if t.Declined++; why == wire.Overloaded {
		t.Overloaded++
	}
}

// NoteAnswered counts the calls of a frame that has had its last reply.
func (t *Totals) NoteAnswered(calls int, took time.Duration) {
	t.Latencies[latencyBucket(took)] += uint64(calls)
	t.Waited += took * time.Duration(calls)
}
