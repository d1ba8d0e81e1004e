package velocity

import (
	"context"

	"example.com/velocity/bench/internal/results"
)

const secondsPerSample, samplesPerMinute = 5, 12

// sampleMinute takes the nodes' metrics, and adds a Minute to the run once it has enough of those.
func (w *watcher) sampleMinute(ctx context.Context) error {
	latest, err := w.cluster.metrics(ctx)
	w.minute = append(w.minute, latest)
	if len(w.minute) > samplesPerMinute {
		w.run.Minutes, w.minute = append(w.run.Minutes, minuteOf(w.minute)), []metrics{latest}
	}
	return err
}

func minuteOf(samples []metrics) (m results.Minute) {
	first, later := samples[0], samples[1:]
	rise := func(name string) float64 { return later[len(later)-1].sum(name) - first.sum(name) }
	events := max(rise("velocity_replica_home_events_total"), 1)
	m.Loads, m.Evictions = rise("velocity_cache_misses_total")/events, rise("velocity_cache_evictions_total")/events
	m.Work = 1e6 * (later[len(later)-1].work() - first.work()) / events
	for _, sample := range later {
		m.Runs, m.Lag = max(m.Runs, sample.most("velocity_runs")), max(m.Lag, sample.most("velocity_recompute_lag_seconds"))
		byNode := sample["velocity_lap_slices_left"]
		for _, left := range byNode {
			m.Lapping += min(left, 1) / float64(len(byNode)*len(later))
		}
	}
	return m
}
