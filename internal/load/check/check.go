// Package check judges a cluster's answers against a record of what was sent and what was acknowledged.
//
// On a tracked key, an ok value must count every event acknowledged before its request began, and the scored event,
// and nothing but what was sent before its reply came. On any other key it must count the scored event, and a
// preloaded one. The package shares no counting code with the product.
package check

import (
	"fmt"
	"math"
	"sync"

	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/load/traffic"
	"example.com/velocity/internal/request/answer"
)

const (
	ledgerCount = 1024
	// slack is how far as_of may be from the time of its request, in milliseconds.
	slack = feature.Minute
)

// A Checker is the record of one run. It is safe for concurrent use.
type Checker struct {
	// Skipped names the features whose values it can't work out.
	Skipped []string

	rules          []rule
	preloadedCards uint64
	memberLife     int64
	ledgers        [ledgerCount]ledger
}

// New returns a checker with room for about that many counters, for a cluster on which the first preloadedCards cards
// were preloaded.
func New(schema *traffic.Schema, counters int, preloadedCards uint64) *Checker {
	c := &Checker{preloadedCards: preloadedCards}
	for i, f := range schema.Definitions.Features {
		r, known := newRule(i, f, schema.Fields)
		if !known {
			c.Skipped = append(c.Skipped, f.Name)
			continue
		}
		c.rules = append(c.rules, r)
		if r.kind == feature.Distinct {
			c.memberLife = max(c.memberLife, r.window+r.bucket+2*slack)
		}
	}
	for i := range c.ledgers {
		c.ledgers[i].init(counters / ledgerCount)
	}
	return c
}

// An Event is what the copies of one event share. Its first copy must be its earliest. The zero value is a new event.
type Event struct {
	mu               sync.Mutex
	earliest, latest int64 // the times of the copies sent; 0 before the first
	acked            bool
}

// An Attempt is one request from Begin to End. It can then be used again.
type Attempt struct {
	request *traffic.Request
	event   *Event
	began   int64
	repeat  bool // the event had been acknowledged
	// least has, for each rule, the lowest right value for the window at began and for the window one bucket later.
	// Which of them holds isn't known until the reply gives its as_of.
	least [][2]int64
}

// A Verdict is the judgement of one reply.
type Verdict struct {
	Values int   // how many were held to both bounds
	Wrong  error // the first broken promise
}

// Begin records a request that is about to be sent at now, in Unix milliseconds.
func (c *Checker) Begin(a *Attempt, q *traffic.Request, e *Event, now int64) {
	if a.least == nil {
		a.least = make([][2]int64, len(c.rules))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	a.request, a.event, a.began, a.repeat = q, e, now, e.acked
	for i := range c.rules {
		if r := &c.rules[i]; r.tracks(q) && r.applies(q) {
			t := c.lock(r, a)
			t.ledger.turn(now, c.memberLife)
			a.least[i] = t.least(now)
			t.recordSent()
			t.ledger.Unlock()
		}
	}
	if e.earliest == 0 {
		e.earliest = q.Time
	}
	e.latest = max(e.latest, q.Time)
}

// End judges the reply that came at now, and records an acknowledgement.
func (c *Checker) End(a *Attempt, reply *traffic.Reply, now int64) Verdict {
	if reply.Err != nil {
		return Verdict{}
	}
	a.event.mu.Lock()
	defer a.event.mu.Unlock()
	verdict := c.judge(a, reply, now)
	if reply.Outcome == answer.Stored && !a.event.acked {
		a.event.acked = true
		for i := range c.rules {
			if r := &c.rules[i]; r.tracks(a.request) && r.applies(a.request) {
				t := c.lock(r, a)
				t.recordAcked()
				t.ledger.Unlock()
			}
		}
	}
	return verdict
}

func (c *Checker) judge(a *Attempt, reply *traffic.Reply, now int64) (verdict Verdict) {
	if a.repeat && reply.Outcome == answer.Stored && !reply.Duplicate {
		return Verdict{Wrong: a.wrong("a copy of an acknowledged event isn't marked as a duplicate")}
	}
	for i := range c.rules {
		r := &c.rules[i]
		if !r.applies(a.request) {
			continue
		}
		value := &reply.Values[r.index]
		switch {
		case value.Status == answer.Unavailable:
			continue
		case value.Status != answer.OK && value.Status != answer.Stale:
			return Verdict{Wrong: a.wrong("%s is missing", r.name)}
		case reply.AsOf < a.began-slack || reply.AsOf > now+slack:
			return Verdict{Wrong: a.wrong("as_of is %d, but the request began at %d", reply.AsOf, a.began)}
		}
		least, most := c.least(a, i, value.Status, reply.AsOf), int64(math.MaxInt64)
		if r.tracks(a.request) && now-reply.AsOf <= slack {
			t := c.lock(r, a)
			most = t.most(reply.AsOf)
			t.ledger.Unlock()
			verdict.Values++
		}
		if value.Value < least {
			return Verdict{
				verdict.Values, a.wrong("%s is %d as of %d, and must be at least %d", r.name, value.Value, reply.AsOf, least),
			}
		}
		if value.Value > most {
			return Verdict{
				verdict.Values, a.wrong("%s is %d as of %d, and must be at most %d", r.name, value.Value, reply.AsOf, most),
			}
		}
	}
	return verdict
}

// least returns the lowest right value of the i-th rule.
func (c *Checker) least(a *Attempt, i int, status answer.Status, asOf int64) int64 {
	r, q := &c.rules[i], a.request
	switch {
	case status != answer.OK:
	case r.tracks(q):
		if later := r.firstBucket(asOf) - r.firstBucket(a.began); later <= 1 {
			return a.least[i][max(later, 0)]
		}
	case r.holdsPreload && q.Values[traffic.Card] <= c.preloadedCards:
		return r.weight(q) + 1
	}
	return r.weight(q)
}

func (a *Attempt) wrong(format string, args ...any) error {
	what := a.request.AppendID(nil)
	if a.request.Class == traffic.Read {
		what = []byte("a read")
	}
	for f := range traffic.FieldCount {
		if a.request.Present.Has(f) {
			what = a.request.AppendValue(fmt.Appendf(what, " %s=", f), f)
		}
	}
	return fmt.Errorf("%s (%s)", fmt.Sprintf(format, args...), what)
}
