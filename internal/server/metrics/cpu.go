package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/platform/thread"
)

// A cpuCollector reports the CPU time that does no work: what the process polls away, and what is withheld from it.
type cpuCollector struct{}

func (c cpuCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (cpuCollector) Collect(out chan<- prometheus.Metric) {
	g, totals := gauges(out), machine.ReadCPU()
	g.countTime("polling_seconds_total", "CPU time in which threads polled with nothing to do, so as to wake sooner.", thread.Polled())
	g.set("cpu_quota_cores", "The CPU quota of the process's control group; 0 if it has none.", totals.Quota)
	g.count("cpu_throttled_periods_total", "Periods in which the kernel stopped the process for using up its CPU quota.", totals.Throttles)
	g.countTime("cpu_steal_seconds_total", "Time that the virtual machine's cores, all together, waited for the host's.", totals.Stolen)
}

func (g gauges) countTime(name, help string, total time.Duration) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc("velocity_"+name, help, nil, nil), prometheus.CounterValue, total.Seconds())
}
