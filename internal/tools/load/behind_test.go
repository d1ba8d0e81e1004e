package load

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
)

// Each request moves the clock on by twice its share of the time, so the lane can send only half of them.
func TestALaneThatCantKeepUpStillShowsWhatIsServed(t *testing.T) {
	schema, config := setUp(t, 1)
	config.Duration, config.Timeout, config.Lanes = 2*time.Hour, 10*time.Minute, 1
	var r *run
	var sent int64
	r = newRun(driverFunc(func(x *driver.Exchange) {
		sent, r.clock.zero = sent+1, r.clock.zero.Add(-2*time.Second)
		x.Reply = traffic.Reply{Outcome: answer.Stored, Values: make([]answer.Value, len(schema.Definitions.Features))}
		x.Done()
	}), schema, config)
	r.clock = clock{time.Now().Add(-time.Minute)}
	newLane(r, 0).pace(t.Context())

	got := r.collector.Finish(report.Run{}, config.Duration, 0, 0)
	due := got.Lateness.Count
	if late := got.Flagged["late"] + got.Flagged["sent_late"]; late > sent/100 || sent < due*2/5 {
		t.Errorf("of %d requests, %d were sent and answered at once, and %d of those were late", due, sent, late)
	}
	if got.NotSent == 0 || sent+got.NotSent != due || got.Count != sent || got.OKShare > float64(sent)/float64(due) {
		t.Errorf("of %d requests, %d were sent, and %d count as not sent:\n%s", due, sent, got.NotSent, got)
	}
}
