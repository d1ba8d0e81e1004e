// Package check judges a cluster's answers against a record of what was sent and what was acknowledged.
//
// On a tracked key, an ok value must count every event acknowledged before its request began, and the scored event,
// and nothing but what was sent before its reply came. On any other key it must count the scored event, and a
// preloaded one. The package shares no counting code with the product.
package check

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/spin"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	ledgerCount = 1024
	// slack is how far as_of may be from the time of its request, in milliseconds.
	slack = feature.Minute
	// unbounded is the upper bound of a value that has none.
	unbounded = math.MaxInt64
)

// A Checker is the record of one run. It is safe for concurrent use.
type Checker struct {
	// Skipped names the features whose values it can't work out.
	Skipped []string

	groups         []group
	indexes        int // of the rules: one for each feature, and then those of the subtracted ones
	preloadedCards uint64
	members        members
	ledgers        [ledgerCount]ledger
}

// New returns a checker with room for about that many counters, for a cluster on which the first preloadedCards cards
// were preloaded.
func New(schema *traffic.Schema, counters int, preloadedCards uint64) *Checker {
	c := &Checker{preloadedCards: preloadedCards, indexes: len(schema.Definitions.Features)}
	for i, f := range schema.Definitions.Features {
		r, known := newRule(i, f, schema.Fields)
		if !known {
			c.Skipped = append(c.Skipped, f.Name)
			continue
		}
		c.addRule(r)
		if r.latest {
			r.subtracted, r.index, c.indexes = true, c.indexes, c.indexes+1
			c.addRule(r)
		}
		if r.kind == feature.Distinct {
			c.members.life = max(c.members.life, r.window+r.bucket+2*slack)
		}
	}
	c.members.init(counters / 4)
	for i := range c.ledgers {
		c.ledgers[i].init(counters / ledgerCount)
	}
	return c
}

func (c *Checker) addRule(r rule) {
	i := slices.IndexFunc(c.groups, func(g group) bool { return g.by == r.by })
	if i < 0 {
		i, c.groups = len(c.groups), append(c.groups, group{by: r.by})
	}
	c.groups[i].rules = append(c.groups[i].rules, r)
}

// An Event is what the copies of one event share. Its first copy must be its earliest. The zero value is a new event.
type Event struct {
	mu  spin.Mutex
	all copies
	// withOutcome are those that a feature sees if it needs the outcome, which the first ones may lack.
	withOutcome copies
	revisions   copies // which are among neither of those
}

// Acknowledged reports whether a copy of the event has been.
func (e *Event) Acknowledged() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.all.acked
}

func (e *Event) isRevised() bool { return e.revisions.earliest != 0 }

// copies is what is known of some of an event's copies.
type copies struct {
	earliest, latest int64 // the times of those sent; 0 before the first
	acked            bool
}

func (c *copies) noteSent(time int64) {
	c.earliest, c.latest = min(cmp.Or(c.earliest, time), time), max(c.latest, time)
}

func (e *Event) seenBy(r *rule, q *traffic.Request) *copies {
	if q.Revised {
		return &e.revisions
	}
	if r.needs.Has(traffic.Outcome) {
		return &e.withOutcome
	}
	return &e.all
}

// An Attempt is one request from Begin to End. It can then be used again.
type Attempt struct {
	request *traffic.Request
	event   *Event
	began   int64
	repeat  bool    // the event had been acknowledged
	places  []place // by group
	// least has, for each feature, the lowest right value for the window at began and for the window one bucket later.
	// For a subtracted rule it has what was surely taken back. Which of them holds isn't known until the reply gives its as_of.
	least [][2]int64
}

// A Verdict is the judgement of one reply.
type Verdict struct {
	Values int   // how many were held to both bounds
	Wrong  error // the first broken promise
}

// Prepare gives an attempt its memory, if it has none yet.
func (c *Checker) Prepare(a *Attempt) {
	if a.least == nil {
		a.places, a.least = touched[place](len(c.groups), len(c.groups)), touched[[2]int64](c.indexes, c.indexes)
	}
}

// Begin records a request that is about to be sent at now, in Unix milliseconds.
func (c *Checker) Begin(a *Attempt, q *traffic.Request, e *Event, now int64) {
	c.Prepare(a)
	e.mu.Lock()
	defer e.mu.Unlock()
	a.request, a.event, a.began, a.repeat = q, e, now, e.all.acked
	for i := range c.groups {
		if g := &c.groups[i]; g.tracks(q) {
			a.places[i] = c.beginTracked(a, g)
		}
	}
	if q.Revised {
		e.revisions.noteSent(q.Time)
		return
	}
	e.all.noteSent(q.Time)
	if q.Present.Has(traffic.Outcome) {
		e.withOutcome.noteSent(q.Time)
	}
}

func (c *Checker) beginTracked(a *Attempt, g *group) place {
	key := g.key(a.request)
	l := c.lock(key)
	defer l.Unlock()
	at := place{key, l.place(key, len(g.rules))}
	l.warm(at.first, len(g.rules))
	for i := range g.rules {
		if t := c.tally(a, l, at, g, i); t.applies(a.request) {
			a.least[t.index] = t.least(a.began)
			t.recordSent()
		}
	}
	return at
}

// End judges the reply that came at now, and records an acknowledgement.
func (c *Checker) End(a *Attempt, reply *traffic.Reply, now int64) Verdict {
	if reply.Err != nil {
		return Verdict{}
	}
	a.event.mu.Lock()
	defer a.event.mu.Unlock()
	stored := reply.Outcome == answer.Stored
	j := judgement{Attempt: a, reply: reply, now: now, stored: stored}
	if a.repeat && stored && !reply.Duplicate {
		j.fail("a copy of an acknowledged event isn't marked as a duplicate")
	}
	for i := range c.groups {
		if g := &c.groups[i]; g.tracks(a.request) {
			c.endTracked(&j, g, a.places[i])
		} else {
			c.endUntracked(&j, g)
		}
	}
	if stored && a.request.Revised {
		a.event.revisions.acked = true
	} else if stored {
		a.event.all.acked = true
		a.event.withOutcome.acked = a.event.withOutcome.acked || a.request.Present.Has(traffic.Outcome)
	}
	return j.Verdict
}

func (c *Checker) endTracked(j *judgement, g *group, at place) {
	l := c.lock(at.key)
	defer l.Unlock()
	l.warm(at.first, len(g.rules))
	for i := range g.rules {
		t := c.tally(j.Attempt, l, at, g, i)
		if !t.applies(j.request) {
			continue
		}
		if !t.subtracted && j.hasValue(t.rule) {
			least, most := j.trackedBounds(&t)
			if t.latest {
				back := c.tally(j.Attempt, l, at, g, i+1)
				least, most = j.subtract(&back, t.index, least, most)
			}
			j.bound(t.rule, max(least, j.leastOwn(t.rule)), most)
		}
		if j.stored && !t.event.acked {
			t.recordAcked()
		}
	}
}

func (c *Checker) endUntracked(j *judgement, g *group) {
	for i := range g.rules {
		r, q := &g.rules[i], j.request
		if r.subtracted || !r.applies(q) || !j.hasValue(r) {
			continue
		}
		least := j.leastOwn(r)
		if r.holdsPreload && q.Values[traffic.Card] <= c.preloadedCards && j.reply.Values[r.index].Status == answer.OK {
			least++
		}
		j.bound(r, least, unbounded)
	}
}
