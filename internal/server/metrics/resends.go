package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/client"
)

// WatchResends reports what a proxy has done with the events that weren't acknowledged.
func (r *Registry) WatchResends(read func() client.Resends) {
	r.gauge("velocity_resend_held_events", "Events that wait to be sent again.", func() float64 { return float64(read().Held) })
	r.gauge("velocity_resend_held_bytes", "The memory of those events.", func() float64 { return float64(read().HeldBytes) })
	for end, count := range map[string]func(client.Resends) int64{
		"stored":  func(all client.Resends) int64 { return all.Stored },
		"expired": func(all client.Resends) int64 { return all.Expired },
		"refused": func(all client.Resends) int64 { return all.Refused },
		"no_room": func(all client.Resends) int64 { return all.NoRoom },
	} {
		r.factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "velocity_resend_events_total", Help: "Events that weren't acknowledged at first, by what became of them.",
			ConstLabels: prometheus.Labels{"end": end},
		}, func() float64 { return float64(count(read())) })
	}
}
