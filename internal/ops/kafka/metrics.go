package kafka

import (
	"context"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const reportEvery = 5 * time.Second

// What can become of a record.
const (
	recorded = iota
	duplicate
	imported
	incomplete
	expired
	setAside
	fates
)

var fateNames = [fates]string{"recorded", "duplicate", "imported", "incomplete", "expired", "set_aside"}

type counts [fates]int64

// Metrics say how a consumer fares, to Prometheus and in its log.
type Metrics struct {
	records [fates]atomic.Int64
	retries atomic.Int64
	lag     *prometheus.GaugeVec
	trouble atomic.Pointer[error] // the latest since the last report
}

// NewMetrics registers them.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	factory := promauto.With(registry)
	m := &Metrics{
		lag: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "velocity_consume_lag_records", Help: "Records that the group has yet to commit. It is missing while Kafka doesn't say.",
		}, []string{"topic", "partition"}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "velocity_consume_retries_total", Help: "Events that weren't acknowledged, and are sent again.",
	}, func() float64 { return float64(m.retries.Load()) })
	for fate, name := range fateNames {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "velocity_consume_records_total", Help: "Records by what became of them.", ConstLabels: prometheus.Labels{"outcome": name},
		}, func() float64 { return float64(m.records[fate].Load()) })
	}
	return m
}

func (m *Metrics) add(more *counts) {
	for fate, count := range more {
		m.records[fate].Add(count)
	}
}

func (m *Metrics) noteTrouble(err error) { m.trouble.Store(&err) }

// report asks the brokers for the lag, since fetches tell nothing while the cluster holds them up.
func (m *Metrics) report(ctx context.Context, k *connection, log *slog.Logger) {
	defer m.lag.Reset() // nobody keeps it true until the consumer has joined its group again
	for pause(ctx, reportEvery) == nil {
		if err := m.trouble.Swap(nil); err != nil {
			log.Warn("events weren't acknowledged, and are sent again", "error", *err)
		}
		lags, err := k.lag(ctx)
		if err != nil {
			m.lag.Reset()
			log.Warn("the lag is unknown", "error", err)
			continue
		}
		var total int64
		for p, lag := range lags {
			m.lag.WithLabelValues(p.topic, strconv.Itoa(int(p.number))).Set(float64(lag))
			total += lag
		}
		line := []any{"lag", total}
		for fate, name := range fateNames {
			line = append(line, name, m.records[fate].Load())
		}
		log.Info("consuming", line...)
	}
}
