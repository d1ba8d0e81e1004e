package statuspage

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/traffic"
)

// longestGap is how late a round may be, and still be compared with the one before. An older one says nothing of now.
const longestGap = 5 * time.Second

// An interval is a node's traffic between two samples.
type interval struct {
	length     time.Duration
	homeEvents uint64
	lateCalls  uint64
	latencies  traffic.Latencies
}

func (i *interval) perSecond(count uint64) float64 { return float64(count) / i.length.Seconds() }

// fallingBehind reports whether over a tenth of the calls were late. Reply times can look good meanwhile.
func (i *interval) fallingBehind() bool { return i.lateCalls*10 > i.latencies.Calls() }

// intervals holds the nodes that answered twice in a row, with no restart between.
type intervals map[cluster.NodeID]*interval

func measure(earlier, later map[cluster.NodeID]*sample, every time.Duration) intervals {
	measured := intervals{}
	for id, to := range later {
		from := earlier[id]
		if from == nil || from.Started != to.Started || to.Uptime <= from.Uptime || to.Uptime-from.Uptime > every+longestGap {
			continue
		}
		i := &interval{length: to.Uptime - from.Uptime, homeEvents: to.Traffic.HomeEvents - from.Traffic.HomeEvents}
		i.lateCalls = to.Traffic.LateCalls - from.Traffic.LateCalls
		for bucket := range i.latencies {
			i.latencies[bucket] = to.Traffic.Latencies[bucket] - from.Traffic.Latencies[bucket]
		}
		measured[id] = i
	}
	return measured
}

// eventsPerSecond returns nil if no replica was measured. Every replica of an event's home shard counts it, so the
// sum is divided by the replicas that were measured for the average shard, and doesn't drop when a node does.
func (measured intervals) eventsPerSecond(m *cluster.Map) *float64 {
	var sum, replicas float64
	for _, i := range measured {
		sum += i.perSecond(i.homeEvents)
	}
	for _, shard := range m.Shards {
		for _, id := range shard.Nodes() {
			if measured[id] != nil {
				replicas++
			}
		}
	}
	if replicas == 0 {
		return nil
	}
	return new(sum * float64(len(m.Shards)) / replicas)
}

func (measured intervals) latencies() *traffic.Latencies {
	all := new(traffic.Latencies)
	for _, i := range measured {
		for bucket, calls := range i.latencies {
			all[bucket] += calls
		}
	}
	return all
}

// quantileMillis returns nil if there were no calls.
func quantileMillis(l *traffic.Latencies, share float64) *float64 {
	if l.Calls() == 0 {
		return nil
	}
	return new(float64(l.Quantile(share)) / float64(time.Millisecond))
}
