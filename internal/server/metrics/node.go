package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

// A Node is what is watched.
type Node interface {
	Map() *cluster.Map
	Status() node.Status
}

// WatchNode reports the node's status at each scrape, and the bound on its memory.
func (r *Registry) WatchNode(n Node, memoryBound int64) {
	r.gauge("velocity_memory_bound_bytes", "The bound on this process's memory.", func() float64 { return float64(memoryBound) })
	r.registry.MustRegister(nodeCollector{n})
}

type nodeCollector struct{ node Node }

func (c nodeCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c nodeCollector) Collect(out chan<- prometheus.Metric) {
	status := c.node.Status()
	t, g := admin.Total(status), gauges(out)
	g.set("ready", "1 if every replica on this node serves.", boolean(t.Ready))
	g.set("map_version", "The version of this node's cluster map.", float64(status.MapVersion))
	g.set("pending_rows", "Stored rows that their shard's log has yet to order.", float64(t.PendingRows))
	g.set("stream_lag_seconds", "Age of the oldest copy that the streaming path has yet to consume.", seconds(t.StreamLagMS))
	g.set("recompute_lag_seconds", "Age of the oldest copy that no recompute covers.", seconds(t.RecomputeLagMS))
	g.set("last_recompute_timestamp_seconds", "When the last recompute ended; 0 if none has since the start.",
		seconds(t.LastRecomputeMS))
	g.set("live_keys", "Keys counted since their last recompute.", float64(t.LiveKeys))
	g.set("counters_memory_bytes", "Memory of the counters, without the cache.", float64(t.MemoryBytes))
	g.set("cache_bytes", "Memory of the cache of cold keys.", float64(status.Cache.Bytes))
	g.count("cache_hits_total", "Reads of stored keys that the cache answered.", status.Cache.Hits)
	g.count("cache_misses_total", "Reads of stored keys that went to a file.", status.Cache.Misses)
	g.set("disk_used_bytes", "Size of the logs and the batch views.", float64(t.DiskBytes))
	g.set("disk_free_bytes", "Space left for the data folder.", float64(t.DiskFreeBytes))
	g.set("wal_backlog_bytes", "Bytes that wait for a sync of the write-ahead log.", float64(status.WALBacklogBytes))
	g.set("wal_failed", "1 while the write-ahead log can't be written.", boolean(t.DiskError != ""))
	g.set("clock_skew_seconds", "The most by which a live peer's clock differs from this node's.", seconds(t.ClockSkewMS))
	g.setShards(c.node.Map(), status.Shards)
	g.setComparisons(status.Shards)
	g.set("erasures_on_disk", "Erased identifiers that may still be in this node's files.",
		float64(max(c.node.Map().Tombstones.Len()-status.ErasuresOffDisk(), 0)))

	silent := 0.0
	for _, peer := range status.Peers {
		silent += boolean(!peer.Alive)
	}
	g.set("peers_silent", "Nodes that share a shard with this one, and aren't heard from.", silent)
}

type gauges chan<- prometheus.Metric

func (g gauges) set(name, help string, value float64) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc("velocity_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (g gauges) count(name, help string, value int64) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc("velocity_"+name, help, nil, nil), prometheus.CounterValue,
		float64(value))
}

func (g gauges) setComparisons(replicas []replica.Status) {
	var rounds, differences, repairs int64
	for _, replica := range replicas {
		c := replica.Comparisons
		rounds, differences, repairs = rounds+c.Rounds, differences+c.Differences, repairs+c.Repairs
	}
	g.count("digest_comparisons_total", "Times that a replica on this node compared its buckets with another's.", rounds)
	g.count("digest_differences_total",
		"Comparisons in which a replica on this node differed, with no majority on its side.", differences)
	g.count("digest_repairs_total", "Replicas on this node whose buckets differed from their log, and were rebuilt.", repairs)
}

func (g gauges) setShards(m *cluster.Map, replicas []replica.Status) {
	var held, notServing, noSpare, noMajority float64
	for _, replica := range replicas {
		placement := m.Shard(replica.Shard)
		if placement == nil || replica.Shard == cluster.Control {
			continue
		}
		majority := cluster.Majority(len(placement.Seats))
		held++
		notServing += boolean(replica.Phase != membership.Serving)
		noSpare += boolean(replica.LiveSeats <= majority)
		noMajority += boolean(replica.LiveSeats < majority)
	}
	g.set("replicas", "Replicas on this node.", held)
	g.set("replicas_not_serving", "Replicas on this node that are opening, catching up or cut off.", notServing)
	g.set("shards_without_spare", "This node's shards that can't lose another serving replica.", noSpare)
	g.set("shards_without_majority", "This node's shards of which it sees no serving majority.", noMajority)
}

func seconds(milliseconds int64) float64 { return float64(milliseconds) / 1000 }

func boolean(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
