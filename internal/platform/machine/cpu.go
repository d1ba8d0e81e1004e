package machine

import (
	"context"
	"sync"
	"time"
)

// CPUTotals say how the process has been kept from its cores so far.
type CPUTotals struct {
	Quota     float64       // the cores' worth of time that its control group may use, or zero if that has no limit
	Throttles int64         // the periods in which the kernel stopped the group for using that up
	Stolen    time.Duration // for which the virtual machine's cores, all together, have waited for the host's
}

// CPUShortage says the same of about the last minute.
type CPUShortage struct {
	Quota       float64 `json:"quota_cores,omitempty"`
	Throttles   int64   `json:"throttled_periods"`
	StolenCores float64 `json:"stolen_cores"` // on average
}

const (
	cpuSampleEvery = 10 * time.Second
	cpuSamples     = 7
)

// A CPUWatch remembers the totals of the last minute. The zero value has none.
type CPUWatch struct {
	mu      sync.Mutex
	samples []cpuSample
}

type cpuSample struct {
	CPUTotals
	at time.Time
}

// Run takes samples until ctx ends.
func (w *CPUWatch) Run(ctx context.Context) {
	for ticks := time.Tick(cpuSampleEvery); ctx.Err() == nil; {
		w.note(ReadCPU(), time.Now())
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (w *CPUWatch) note(totals CPUTotals, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.samples = append(w.samples[max(len(w.samples)-cpuSamples+1, 0):], cpuSample{totals, now})
}

// Shortage compares the latest sample with the earliest.
func (w *CPUWatch) Shortage() CPUShortage {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.samples) == 0 {
		return CPUShortage{}
	}
	first, last := w.samples[0], w.samples[len(w.samples)-1]
	return CPUShortage{
		Quota:       last.Quota,
		Throttles:   max(last.Throttles-first.Throttles, 0), // the quota may have moved to another group
		StolenCores: float64(last.Stolen-first.Stolen) / float64(max(last.at.Sub(first.at), cpuSampleEvery)),
	}
}
