package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
)

// requests has the usual cases looked up beforehand, as they are on the request path.
type requests struct {
	latency    map[client.Outcome]prometheus.Observer // a read has no outcome
	exact      prometheus.Counter
	flagged    *prometheus.CounterVec
	duplicates prometheus.Counter
	invalid    *prometheus.CounterVec
	uncounted  *prometheus.CounterVec
	rejected   *prometheus.CounterVec
}

func newRequests(factory promauto.Factory) requests {
	latency := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "velocity_request_duration_seconds", Buckets: latencyBuckets,
		Help: "Time to answer HTTP and gRPC requests, by the event's outcome, or read.",
	}, []string{"outcome"})
	values := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "velocity_values_total", Help: "Feature values given to HTTP and gRPC callers.",
	}, []string{"status", "reason"})
	r := requests{
		latency: map[client.Outcome]prometheus.Observer{"": latency.WithLabelValues("read")},
		exact:   values.WithLabelValues(string(client.OK), ""),
		flagged: values,
		duplicates: factory.NewCounter(prometheus.CounterOpts{
			Name: "velocity_duplicates_total", Help: "Events from HTTP and gRPC callers whose id some key had already.",
		}),
		invalid: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "velocity_invalid_fields_total", Help: "Bad values of declared fields, from HTTP and gRPC callers.",
		}, []string{"field"}),
		uncounted: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "velocity_uncounted_events_total", Help: "Events from HTTP and gRPC callers that no feature counts.",
		}, []string{"cause"}),
		rejected: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "velocity_rejected_total", Help: "Events and reads from HTTP and gRPC callers that were turned down as mistakes.",
		}, []string{"kind", "code"}),
	}
	for _, outcome := range []client.Outcome{client.Stored, client.Unknown, client.Refused} {
		r.latency[outcome] = latency.WithLabelValues(string(outcome))
	}
	r.uncounted.WithLabelValues(string(intake.LacksField)) // from zero, so that an alert sees the first
	return r
}

// ObserveRejection records an event or a read that was turned down as a mistake.
func (r *Registry) ObserveRejection(kind, code string) {
	r.requests.rejected.WithLabelValues(kind, code).Inc()
}

// ObserveReply records one answered request.
func (r *Registry) ObserveReply(reply *client.Reply, took time.Duration) {
	r.requests.latency[reply.Outcome].Observe(took.Seconds())
	exact := 0
	for rest := reply.Features; len(rest) > 0; { // a refusal's features are all alike, and need one look-up
		f, alike := &rest[0], 1
		for alike < len(rest) && rest[alike].Status == f.Status && rest[alike].Reason == f.Reason {
			alike++
		}
		if rest = rest[alike:]; f.Status == client.OK {
			exact += alike
		} else {
			r.requests.flagged.WithLabelValues(string(f.Status), string(f.Reason)).Add(float64(alike))
		}
	}
	r.requests.exact.Add(float64(exact))
	if reply.Duplicate {
		r.requests.duplicates.Inc()
	}
	for _, warning := range reply.Warnings {
		if warning.Uncounted != "" {
			r.requests.uncounted.WithLabelValues(string(warning.Uncounted)).Inc()
		} else if warning.LeftOut() {
			r.requests.invalid.WithLabelValues(warning.Field).Inc()
		}
	}
}
