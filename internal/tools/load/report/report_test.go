package report_test

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
)

// twoSeconds reports on a request each millisecond. In the second second, 30 in a row get a quick stale value.
func twoSeconds() *report.Report {
	collector := report.NewCollector(500 * time.Millisecond)
	lanes := []*report.Recorder{collector.NewRecorder(), collector.NewRecorder()}
	for i := -10; i < 2000; i++ {
		if i == 1000 {
			collector.EndSecond()
		}
		due := time.Duration(i) * time.Millisecond
		s := report.Sample{Due: due, Sent: due, Done: due + time.Millisecond, Verdict: check.Verdict{Values: 12}}
		reply := &traffic.Reply{Outcome: answer.Stored, Values: []answer.Value{{Status: answer.OK}, {}}}
		if i == -5 {
			s.Verdict.Wrong = errors.New("too low in the warm-up")
		}
		if i >= 1500 && i < 1530 {
			reply.Values[1] = answer.Value{Status: answer.Stale, Reason: answer.NoMajority}
		}
		lanes[i&1].Answered(&s, reply)
		lanes[i&1].Record(&s)
	}
	return collector.Finish(report.Run{}, 2*time.Second, 30*time.Millisecond, 0)
}

func TestAnAnswerAfterItsTimeoutIsNotOK(t *testing.T) {
	collector := report.NewCollector(4 * time.Millisecond)
	lane := collector.NewRecorder()
	for _, done := range []time.Duration{4 * time.Millisecond, 5 * time.Millisecond} {
		s := report.Sample{Sent: 2 * time.Millisecond, Done: done}
		lane.Answered(&s, &traffic.Reply{Outcome: answer.Stored})
		lane.Record(&s)
	}
	if r := collector.Finish(report.Run{}, time.Second, 0, 0); r.OKShare != 0.5 || r.Flagged["sent_late"] != 1 || r.LongestCall != 3 {
		t.Errorf("want one late answer, after a call of 3 ms:\n%s", r)
	}
}

func TestTheGeneratorsFailuresAreNotTheClusters(t *testing.T) {
	const ms = time.Millisecond
	collector := report.NewCollector(4 * ms)
	lane := collector.NewRecorder()
	for s, err := range map[*report.Sample]error{{Done: ms}: nil, {Done: 5 * ms}: nil, {Sent: 4 * ms, Done: 5 * ms}: nil, {Done: time.Second}: traffic.ErrNotSent} {
		lane.Answered(s, &traffic.Reply{Outcome: answer.Stored, Err: err})
		lane.Record(s)
	}
	r := collector.Finish(report.Run{}, time.Second, 0, 0)
	if want := map[string]int64{"late": 1, "sent_late": 1, "not_sent": 1}; !maps.Equal(r.Flagged, want) || r.OKShare != 0.25 || r.Max > 6 || r.LongestCall != 5 {
		t.Errorf("want one answer ok, and no latency for the request that wasn't sent:\n%s", r)
	}
}

func TestAFlaggedAnswerIsAMissedDeadline(t *testing.T) {
	text, err := json.Marshal(twoSeconds())
	if err != nil {
		t.Fatal(err)
	}
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]float64{
		"events_per_s": 1000, "p50_ms": 1, "p99_ms": 500, "p999_ms": 500, "worst_second_p99_ms": 500,
		"ok_share": 0.985, "checked": 2000, "wrong": 1, "longest_gap_ms": 31, "longest_call_ms": 1, "caller_cpu_us": 15,
	} {
		if got, _ := fields[name].(float64); math.Abs(got-want) > want/100 {
			t.Errorf("%s is %v, want %v", name, fields[name], want)
		}
	}
}

func TestTheSummaryNamesReasonsAndWrongAnswers(t *testing.T) {
	r := twoSeconds()
	if len(r.Series) != 2 || r.Series[0].OK != 1000 || r.Series[1].OK != 970 {
		t.Errorf("the series is %+v", r.Series)
	}
	for _, want := range []string{"30 no_majority", "too low in the warm-up", "98.5000%"} {
		if !strings.Contains(r.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, r)
		}
	}
}
