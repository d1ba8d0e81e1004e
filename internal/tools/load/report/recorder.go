package report

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	maxExamples = 10
	// gapGrain keeps the lanes from all writing the time of every answer to one cache line.
	gapGrain = 100 * time.Microsecond
)

// A Sample is one finished request. Times count from the end of the warm-up.
type Sample struct {
	Due, Sent, Done time.Duration
	Class           traffic.Class
	Type            traffic.Type
	Retry           bool
	Verdict         check.Verdict

	outcome, flag string
	err           error
}

// A histogram holds microseconds to two significant digits.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram { return histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 2)} }

func (h histogram) record(d time.Duration) {
	_ = h.RecordValue(min(max(d, 0), time.Hour).Microseconds()) // fails only out of range
}

func (h histogram) ms(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

func (h histogram) latency() Latency {
	return Latency{Count: h.TotalCount(), P50: h.ms(50), P99: h.ms(99), P999: h.ms(99.9), Max: h.ms(100)}
}

// The histograms of a tally. Those before these are one for each traffic.Class.
const (
	okAnswers      = traffic.ClassCount + iota // the true wait for answers that were ok
	flaggedAnswers                             // and for the others
	lateness                                   // the time that a request spent in the generator, after it was due
	histogramCount
)

// A tally sums up samples.
type tally struct {
	histograms                      [histogramCount]histogram
	outcomes, flagged               map[string]int64
	retries, checked, values, wrong int64
	turnedAway                      int64 // refused for overload within the timeout
	events, okEvents                [traffic.TypeCount]int64
	lastDone, longestCall           time.Duration
	wrongExamples, errorExamples    []string
}

func newTally() *tally {
	t := &tally{outcomes: map[string]int64{}, flagged: map[string]int64{}}
	for i := range t.histograms {
		t.histograms[i] = newHistogram()
	}
	return t
}

func (t *tally) add(other *tally) {
	for i, h := range other.histograms {
		t.histograms[i].Merge(h.Histogram)
	}
	for outcome, n := range other.outcomes {
		t.outcomes[outcome] += n
	}
	for reason, n := range other.flagged {
		t.flagged[reason] += n
	}
	for i := range t.events {
		t.events[i] += other.events[i]
		t.okEvents[i] += other.okEvents[i]
	}
	t.turnedAway += other.turnedAway
	t.retries += other.retries
	t.checked += other.checked
	t.values += other.values
	t.wrong += other.wrong
	t.lastDone, t.longestCall = max(t.lastDone, other.lastDone), max(t.longestCall, other.longestCall)
	t.wrongExamples = addExamples(t.wrongExamples, other.wrongExamples...)
	t.errorExamples = addExamples(t.errorExamples, other.errorExamples...)
}

func (t *tally) reset() {
	for _, h := range t.histograms {
		h.Reset()
	}
	clear(t.outcomes)
	clear(t.flagged)
	*t = tally{histograms: t.histograms, outcomes: t.outcomes, flagged: t.flagged}
}

// overall returns the latency of all classes together.
func (t *tally) overall() Latency {
	all := newHistogram()
	for _, h := range t.histograms[:traffic.ClassCount] {
		all.Merge(h.Histogram)
	}
	return all.latency()
}

func addExamples(examples []string, more ...string) []string {
	for _, example := range more {
		if len(examples) < maxExamples && !slices.Contains(examples, example) {
			examples = append(examples, example)
		}
	}
	return examples
}

// gaps finds the longest time without an ok answer, across all lanes.
type gaps struct{ last, longest atomic.Int64 }

func (g *gaps) answered(at time.Duration) {
	last := g.last.Load()
	gap := int64(at) - last
	if gap < int64(gapGrain) || !g.last.CompareAndSwap(last, int64(at)) {
		return
	}
	for longest := g.longest.Load(); gap > longest && !g.longest.CompareAndSwap(longest, gap); {
		longest = g.longest.Load()
	}
}

// A Recorder takes one lane's samples. It is safe for concurrent use.
type Recorder struct {
	timeout time.Duration
	gaps    *gaps

	mu    sync.Mutex
	tally *tally
}

// Answered gives a sample that is done what it needs of the reply. It takes no lock.
func (r *Recorder) Answered(s *Sample, reply *traffic.Reply) {
	s.outcome, s.flag, s.err = outcomeOf(s.Class, reply), flagOf(s.Class, reply), reply.Err
	switch {
	case errors.Is(s.err, traffic.ErrNotSent):
		s.flag = notSent
	case s.flag == "" && s.Done-s.Sent > r.timeout:
		s.flag = "late"
	case s.flag == "" && s.Done-s.Due > r.timeout:
		s.flag = "sent_late"
	}
	if s.flag == "" && s.Due >= 0 {
		r.gaps.answered(s.Done)
	}
}

// Record counts a request that was Answered. Of one that was due during the warm-up, only a wrong answer counts.
func (r *Recorder) Record(s *Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tally
	if s.Verdict.Wrong != nil {
		t.wrong++
		t.wrongExamples = addExamples(t.wrongExamples, s.Verdict.Wrong.Error())
	}
	if s.Due < 0 {
		return
	}
	wait := s.Done - s.Due
	switch s.flag {
	case notSent: // the cluster had no part in it
		t.flagged[notSent]++
		t.countEvent(s)
		t.histograms[lateness].record(wait)
		return
	case "":
		t.histograms[okAnswers].record(wait)
	default:
		t.flagged[s.flag]++
		t.histograms[flaggedAnswers].record(wait)
		if s.flag == string(answer.Overloaded) && s.outcome != string(answer.Unknown) && wait <= r.timeout {
			t.turnedAway++
		}
		wait = max(wait, r.timeout) // a missed deadline, however quickly it was admitted
	}
	t.histograms[s.Class].record(wait)
	t.histograms[lateness].record(s.Sent - s.Due)
	t.count(s)
}

func (t *tally) count(s *Sample) {
	t.lastDone, t.longestCall = max(t.lastDone, s.Done), max(t.longestCall, s.Done-s.Sent)
	t.outcomes[s.outcome]++
	t.countEvent(s)
	if s.err != nil && len(t.errorExamples) < maxExamples {
		t.errorExamples = addExamples(t.errorExamples, s.err.Error())
	}
	if s.Retry {
		t.retries++
	}
	if s.Verdict.Values > 0 {
		t.checked++
		t.values += int64(s.Verdict.Values)
	}
}

func (t *tally) countEvent(s *Sample) {
	if s.Class != traffic.Read {
		t.events[s.Type]++
		if s.flag == "" {
			t.okEvents[s.Type]++
		}
	}
}

const noAnswer, notSent = "no_answer", "not_sent"

func outcomeOf(class traffic.Class, reply *traffic.Reply) string {
	switch {
	case reply.Err != nil:
		return noAnswer
	case class == traffic.Read:
		return "read"
	}
	return string(reply.Outcome)
}

// flagOf says why an answer isn't wholly ok, or returns "" if it is.
func flagOf(class traffic.Class, reply *traffic.Reply) string {
	if reply.Err != nil {
		return noAnswer
	}
	for i := range reply.Values {
		if v := &reply.Values[i]; v.Status != "" && v.Status != answer.OK {
			return cmp.Or(string(v.Reason), string(v.Status))
		}
	}
	if class != traffic.Read && reply.Outcome != answer.Stored {
		return "not_stored"
	}
	return ""
}

// swap takes what was recorded, and leaves an empty tally in its place.
func (r *Recorder) swap(empty *tally) *tally {
	r.mu.Lock()
	defer r.mu.Unlock()
	full := r.tally
	r.tally = empty
	return full
}
