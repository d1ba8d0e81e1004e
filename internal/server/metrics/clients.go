package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/velocity/internal/transport/wire"
)

// clients adds up what Go clients report. Only they know how their calls ended.
type clients struct{ calls, flagged, unstored, rejected, invalid, uncounted prometheus.Counter }

func newClients(factory promauto.Factory) clients {
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "velocity_client_" + name + "_total", Help: help})
	}
	return clients{
		calls:     counter("calls", "Calls that Go clients have reported to this node."),
		flagged:   counter("flagged", "Calls of Go clients that had a value which a fault or a delay flagged."),
		unstored:  counter("unstored", "Events of Go clients that weren't acknowledged."),
		rejected:  counter("rejected", "Events that Go clients turned down as mistakes."),
		invalid:   counter("invalid_fields", "Bad values of declared fields, in the calls of Go clients."),
		uncounted: counter("uncounted", "Events of Go clients that lacked a field, so that no feature counts them."),
	}
}

// ObserveClient records a Go client's totals since its last report.
func (r *Registry) ObserveClient(t wire.Totals) {
	r.clients.calls.Add(float64(t.Calls))
	r.clients.flagged.Add(float64(t.Flagged))
	r.clients.unstored.Add(float64(t.Unstored))
	r.clients.rejected.Add(float64(t.Rejected))
	r.clients.invalid.Add(float64(t.Invalid))
	r.clients.uncounted.Add(float64(t.Uncounted))
}
