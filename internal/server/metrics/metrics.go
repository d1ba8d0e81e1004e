// Package metrics describes a node to Prometheus. No label ever holds an identifier or anything else that a caller chose.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

const maxScrapes = 4

// latencyBuckets are in seconds, and are finest around a scorer's budget.
var latencyBuckets = []float64{.0001, .00025, .0005, .001, .002, .005, .01, .025, .05, .1, .25, .5, 1, 5}

// A Registry holds one node's metrics.
type Registry struct {
	registry    *prometheus.Registry
	factory     promauto.Factory
	requests    requests
	clients     clients
	differences *prometheus.GaugeVec
}

// New returns a registry that has the process's metrics, and those of requests and audits.
func New(version string) *Registry {
	r := &Registry{registry: prometheus.NewRegistry()}
	r.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.factory = promauto.With(r.registry)
	r.factory.NewGauge(prometheus.GaugeOpts{
		Name: "velocity_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version},
	}).Set(1)
	r.registry.MustRegister(cpuCollector{})
	r.requests, r.clients = newRequests(r.factory), newClients(r.factory)
	r.differences = r.factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "velocity_audit_differences", Help: "Buckets that differed from the log in this replica's last audit.",
	}, []string{"shard"})
	return r
}

// Handler serves the metrics as text.
func (r *Registry) Handler() http.Handler {
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

// ObserveAudit records the result of auditing a replica.
func (r *Registry) ObserveAudit(shard cluster.ShardID, differences int64) {
	r.differences.WithLabelValues(admin.ShardName(shard)).Set(float64(differences))
}

// WatchCertificate reports when the node's certificate ends.
func (r *Registry) WatchCertificate(expiry func() time.Time) {
	r.gauge("velocity_certificate_expiry_timestamp_seconds", "When the first certificate of this node's chain ends.", func() float64 {
		return float64(expiry().Unix())
	})
}

// WatchLog reports how many lines the process's log has lost.
func (r *Registry) WatchLog(dropped func() int64) {
	r.factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "velocity_log_lines_dropped_total", Help: "Lines of the process's log that standard error didn't take.",
	}, func() float64 { return float64(dropped()) })
}

// WatchConnections reports the number of incoming connections.
func (r *Registry) WatchConnections(open func() int) {
	r.gauge("velocity_connections", "Incoming connections, from callers and other nodes.",
		func() float64 { return float64(open()) })
}

func (r *Registry) gauge(name, help string, value func() float64) {
	r.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
}
