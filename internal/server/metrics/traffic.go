package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/internal/node/traffic"
)

// Reply times are exported in one bucket for each doubling, between these.
const shortestBound, longestBound = 100 * time.Microsecond, 5 * time.Second

var (
	homeEvents = prometheus.NewDesc("velocity_replica_home_events_total",
		"Events, from all callers, whose home shard has a replica here. Each counts on every replica of that shard.", nil, nil)
	frames = prometheus.NewDesc("velocity_replica_frames_total",
		"Frames that coordinators have sent to this node's replicas. Each costs about as much as three calls.", nil, nil)
	doorParts = prometheus.NewDesc("velocity_door_parts_total",
		"Coordinators' thin frames that this node has taken at its doors.", nil, nil)
	doorFrames = prometheus.NewDesc("velocity_door_frames_total",
		"Frames that this node has joined those into.", nil, nil)
	lateCalls = prometheus.NewDesc("velocity_replica_late_calls_total",
		"Calls that this node read over 0.5 s after they were made: it is overloaded, or the caller's clock is behind.", nil, nil)
	replyDuration = prometheus.NewDesc("velocity_replica_reply_duration_seconds",
		"For each call to this node's replicas, the time from starting on its frame to the reply, with the sync and without the network or queues.", nil, nil)
)

// WatchTraffic reports what reaches the node's replicas, which includes the traffic of Go clients.
func (r *Registry) WatchTraffic(read func() traffic.Totals) {
	r.registry.MustRegister(trafficCollector(read))
}

type trafficCollector func() traffic.Totals

func (read trafficCollector) Describe(out chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(read, out)
}

func (read trafficCollector) Collect(out chan<- prometheus.Metric) {
	totals, answered := askLoop(read)
	if !answered {
		return
	}
	buckets, calls := map[float64]uint64{}, uint64(0)
	for bucket, n := range totals.Latencies {
		calls += n
		bound := traffic.LatencyBound(bucket)
		if (bucket+1)%traffic.BucketsPerDoubling == 0 && bound >= shortestBound && bound <= longestBound {
			buckets[bound.Seconds()] = calls
		}
	}
	out <- prometheus.MustNewConstMetric(homeEvents, prometheus.CounterValue, float64(totals.HomeEvents))
	out <- prometheus.MustNewConstMetric(frames, prometheus.CounterValue, float64(totals.Frames))
	out <- prometheus.MustNewConstMetric(doorParts, prometheus.CounterValue, float64(totals.Door.Parts))
	out <- prometheus.MustNewConstMetric(doorFrames, prometheus.CounterValue, float64(totals.Door.Frames))
	out <- prometheus.MustNewConstMetric(lateCalls, prometheus.CounterValue, float64(totals.LateCalls))
	out <- prometheus.MustNewConstHistogram(replyDuration, calls, totals.Waited.Seconds(), buckets)
}
