package report

import (
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/tools/load/traffic"
)

// A Collector gathers the lanes' samples second by second. One goroutine uses it.
type Collector struct {
	timeout              time.Duration
	recorders            []*Recorder
	gaps                 gaps
	spare, second, total *tally
	series               []Second
}

// NewCollector returns a collector that times an answer that isn't ok as taking at least timeout.
func NewCollector(timeout time.Duration) *Collector {
	return &Collector{timeout: timeout, spare: newTally(), second: newTally(), total: newTally()}
}

// NewRecorder adds a lane.
func (c *Collector) NewRecorder() *Recorder {
	r := &Recorder{timeout: c.timeout, gaps: &c.gaps, tally: newTally()}
	c.recorders = append(c.recorders, r)
	return r
}

// EndSecond sums up the requests that finished since it was last called.
func (c *Collector) EndSecond() Second {
	c.second.reset()
	for _, r := range c.recorders {
		c.spare = r.swap(c.spare)
		c.second.add(c.spare)
		c.spare.reset()
		thread.Yield() // this may be on a polling lane's core
	}
	c.total.add(c.second)
	second := Second{
		Second:  len(c.series) + 1,
		Latency: c.second.overall(),
		OK:      c.second.histograms[okAnswers].TotalCount(),
		NotSent: c.second.flagged[notSent],
		Wrong:   c.second.wrong,
	}
	if hot := c.second.histograms[traffic.HotWrite]; hot.TotalCount() > 0 {
		second.HotKeyP99, second.OtherKeysP99 = hot.ms(99), c.second.histograms[traffic.Write].ms(99)
	}
	c.series = append(c.series, second)
	return second
}

// Finish ends the last second, once every request has finished, and sums up a run that sent for so long, and
// used so much CPU meanwhile, in the generator's process and in those of its Go clients.
func (c *Collector) Finish(run Run, sending, cpu, clientsCPU time.Duration) *Report {
	c.EndSecond()
	t := c.total
	r := &Report{
		Run: run, Latency: t.overall(), Seconds: max(sending, t.lastDone, time.Millisecond).Seconds(),
		Checked: t.checked, CheckedValues: t.values, Wrong: t.wrong, WrongExamples: t.wrongExamples,
		Retries: t.retries, Outcomes: t.outcomes, Flagged: t.flagged, ErrorExamples: t.errorExamples,
		OKShareByType: map[string]float64{}, TurnedAway: t.turnedAway, NotSent: t.flagged[notSent],
		Classes:        map[string]Latency{},
		OKAnswers:      t.histograms[okAnswers].latency(),
		FlaggedAnswers: t.histograms[flaggedAnswers].latency(),
		Lateness:       t.histograms[lateness].latency(),
		Series:         c.series,
	}
	r.EventsPerSecond = float64(t.outcomes[string(answer.Stored)]) / r.Seconds
	r.OKPerSecond = float64(r.OKAnswers.Count) / r.Seconds
	r.OKShare = float64(r.OKAnswers.Count) / float64(max(r.Count+r.NotSent, 1))
	perRequest := func(cpu time.Duration) float64 { return float64(cpu.Microseconds()) / float64(max(r.Count, 1)) }
	r.LongestCall, r.CPUPerRequest, r.ClientsCPU = t.longestCall.Seconds()*1000, perRequest(cpu+clientsCPU), perRequest(clientsCPU)
	c.gaps.answered(sending)
	r.LongestGap = time.Duration(c.gaps.longest.Load()).Seconds() * 1000
	for class := range traffic.ClassCount {
		if h := t.histograms[class]; h.TotalCount() > 0 {
			r.Classes[class.String()] = h.latency()
		}
	}
	for eventType := range traffic.TypeCount {
		if events := t.events[eventType]; events > 0 {
			r.OKShareByType[eventType.String()] = float64(t.okEvents[eventType]) / float64(events)
		}
	}
	for _, second := range c.series {
		r.WorstSecondP99 = max(r.WorstSecondP99, second.P99)
	}
	return r
}
