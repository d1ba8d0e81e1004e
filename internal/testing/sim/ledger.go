package sim

import (
	"math/bits"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

const (
	keysPerField = 2
	groupSize    = 60
	never        = time.Duration(1<<63 - 1)
	// outrankedAmount is added to that of a copy which must not count. Only one attempt of a group has such copies.
	outrankedAmount = 1 << groupSize
)

// A ledger is what callers sent and were told. It shares no code with the counting.
type ledger struct {
	*world
	groups []*group
	stops  []stop
	// forkMetAt is when two histories first met since an operator last accepted a loss, or zero.
	forkMetAt time.Duration
}

// A group is up to groupSize attempts on a few keys of their own, so that a set of them fits in one number.
type group struct {
	number    int
	strict    bool
	closed    bool // the clocks have leapt since it began, so it takes no more copies
	attempts  []*attempt
	outranked *attempt     // the one whose later copies have the outrankedAmount, if any
	keyless   []event.Head // the acknowledged events of its time that have no key
	// uneven says that an accepted risk may have left some of its events on only some keys.
	uneven bool
	// The tombstones of its cards, if they were proposed; whether they may no longer be lost; and whether they are in effect.
	tombstones           event.TombstoneList
	keepsErasure, erased bool
	// sawAtMost[field][key][n] is the set of attempts that saw a count of n or less.
	sawAtMost [keyFields][keysPerField][groupSize + 1]uint64
}

// An attempt is one event id.
type attempt struct {
	bit    int
	keys   [keyFields]int
	member int
	time   int64
	old    bool // that time is before every window
	// The times of the copies that may have been stored.
	earliest, latest int64

	acknowledgedAt, declineAcknowledgedAt time.Duration
	// The requests that may have stored a copy, and a declined copy: all but the refused.
	copies, declinedCopies int
	requests               int
	claims                 []*claim
	// When a request, as opposed to an import, first stored it in the latest group that any did.
	recordedAt    time.Duration
	recordedUnder uint32
}

func (l *ledger) addGroup() *group {
	l.groups = append(l.groups, &group{number: len(l.groups)})
	return l.groups[len(l.groups)-1]
}

// forfeit is for events that an operator has agreed to lose.
func (g *group) forfeit() {
	for _, a := range g.attempts {
		a.acknowledgedAt, a.declineAcknowledgedAt, a.recordedAt = never, never, never
		for _, c := range a.claims {
			c.acknowledgedAt = never
		}
	}
	g.closed, g.keyless = true, nil
}

// suspendFrom forfeits the events from one group on, until they are restored.
func (l *ledger) suspendFrom(first int) (restore func()) {
	saved, savedClaims := map[*attempt]attempt{}, map[*claim]claim{}
	for _, g := range l.groups[first:] {
		for _, a := range g.attempts {
			saved[a] = *a
			for _, c := range a.claims {
				savedClaims[c] = *c
			}
		}
	}
	l.forfeitFrom(first)
	return func() {
		for a, was := range saved {
			a.acknowledgedAt, a.declineAcknowledgedAt = was.acknowledgedAt, was.declineAcknowledgedAt
		}
		for c, was := range savedClaims {
			c.acknowledgedAt = was.acknowledgedAt
		}
	}
}

// forkKnownWithin is how long the word of a fork may take to reach the other nodes of each side.
const forkKnownWithin = 200 * time.Millisecond

func (l *ledger) noteFork() {
	if !l.hasMetFork() {
		l.note("two histories meet")
		l.forkMetAt = l.Now()
	}
}

func (l *ledger) hasMetFork() bool { return l.forkMetAt != 0 }

func (l *ledger) someGroup() *group {
	if len(l.groups) == 0 {
		l.addGroup()
	}
	if l.chance(0.1) {
		return pick(l, l.groups...)
	}
	return l.groups[len(l.groups)-1]
}

// openGroup returns the one that takes new events.
func (l *ledger) openGroup() *group {
	if len(l.groups) == 0 {
		l.addGroup()
	}
	g := l.groups[len(l.groups)-1]
	if len(g.attempts) == groupSize || g.closed {
		g = l.addGroup()
		g.strict = l.chance(0.2)
	}
	return g
}

func (l *ledger) newAttempt() (*group, *attempt) {
	g := l.openGroup()
	a := &attempt{
		bit: len(g.attempts), keys: [keyFields]int{l.rng.IntN(keysPerField), l.rng.IntN(keysPerField)},
		member:         l.rng.IntN(groupSize / 3),
		time:           l.Wall() - pick(l, 0, 0, l.rng.Int64N(l.layout.Features.Features[attempts].Window/5)),
		acknowledgedAt: never, declineAcknowledgedAt: never,
	}
	if l.Outranked && l.chance(0.5) {
		a.time, a.old = a.time-2*l.layout.Features.Features[spend].Window, true
	}
	a.earliest, a.latest = a.time, a.time
	g.attempts = append(g.attempts, a)
	return g, a
}

func (r *request) sent(stamp int64) {
	if a := r.attempt; r.Write && !r.misdated {
		a.earliest, a.latest, a.requests = min(a.earliest, stamp), max(a.latest, stamp), a.requests+1
		if c := r.claim; c != nil { // a request may be a copy of another, and has a fate of its own
			r.claim = &claim{time: c.time, revision: c.revision, stands: c.stands, acknowledgedAt: never}
			a.claims = append(a.claims, r.claim)
		}
	}
	r.countCopy(1)
}

func (r *request) acknowledged(now time.Duration) {
	r.attempt.acknowledgedAt = min(r.attempt.acknowledgedAt, now)
	if r.declined {
		r.attempt.declineAcknowledgedAt = min(r.attempt.declineAcknowledgedAt, now)
	}
	if r.claim != nil {
		r.claim.acknowledgedAt = now
	}
}

func (r *request) countCopy(n int) {
	if r.Write && !r.misdated {
		r.attempt.copies += n
		if r.declined {
			r.attempt.declinedCopies += n
		}
		if r.claim != nil {
			r.claim.refused = n < 0
		}
	}
}

// figures returns a key's values if it counts the given attempts and declines.
func (r *request) figures(field int, counts, countsDecline func(*attempt) bool) (values [featuresPerKey]int64) {
	var memberSet uint64
	for _, a := range r.group.attempts {
		if a.keys[field] != r.keys[field] {
			continue
		}
		if a == r.attempt || counts(a) {
			values[spend] |= 1 << a.bit
			values[attempts]++
			values[largest] = max(values[largest], 1<<a.bit)
			memberSet |= 1 << a.member
		}
		if a == r.attempt && r.declined || countsDecline(a) {
			values[declines]++
		}
	}
	values[members] = int64(bits.OnesCount64(memberSet))
	return values
}

func (r *request) overdue(now time.Duration) bool { return now-r.began > r.Timeout+50*time.Millisecond }

// check holds an answer to the promises, and records its outcome.
func (l *ledger) check(r *request) {
	l.note("answer for group %d keys %v, %+v, begun %v, strict %v: %s %v",
		r.group.number, r.keys, r.attempt, r.began, r.Strict, r.Outcome, r.Values.All())
	if r.overdue(l.Now()) {
		l.broke("an answer took %v, past its timeout of %v", l.Now()-r.began, r.Timeout)
	}
	for i, v := range r.featureValues() {
		switch {
		case i < keyFields*featuresPerKey:
			l.checkValue(r, i/featuresPerKey, i%featuresPerKey, v)
		case l.Lasting:
			l.checkLasting(r, i, v)
		case l.Revisions:
			l.checkStanding(r, i, v)
		default:
			l.checkRule(r, i, v)
		}
		l.report.Trace = l.report.Trace*1099511628211 ^ uint64(v.Value) ^ uint64(l.Now())
	}
	l.checkChosen(r)
	l.checkStopped(r)
	if r.Write && !r.attempt.old {
		l.checkLimits(r)
	}
	switch r.Outcome {
	case answer.Stored:
		l.report.Stored++
		l.checkDuplicate(r)
		r.acknowledged(l.Now())
	case answer.Refused:
		l.report.Refused++
		r.countCopy(-1)
	case answer.Unknown:
		l.report.Lost++
	}
}

// cutoffOf checks a value's status, and returns the time by which an event must have been acknowledged to be in it.
func (l *ledger) cutoffOf(r *request, index int, v answer.Value) (cutoff time.Duration, hasValue bool) {
	if v.Status != answer.OK && !l.flaggedByChange(r, index, v) && l.gentle && r.gentle {
		l.broke("an answer was flagged while only one node was faulty: %+v", v)
	}
	cutoff = r.began
	switch v.Status {
	case answer.OK:
		l.report.OK++
		if l.hasMetFork() && r.began > l.forkMetAt+forkKnownWithin {
			l.broke("a value is ok after two histories have met: %+v", v)
		}
	case answer.Stale:
		l.report.Stale++
		cutoff = l.Now() - v.Age
	default:
		l.report.Flagged++
		if v.Status != answer.Unavailable || v.Value != 0 || v.Reason == "" {
			l.broke("a malformed value: %+v", v)
		}
		return 0, false
	}
	return cutoff, true
}

func (l *ledger) checkValue(r *request, field, kind int, v answer.Value) {
	cutoff, hasValue := l.cutoffOf(r, field*featuresPerKey+kind, v)
	if !hasValue {
		return
	}
	f := l.layout.Features.Features[kind]
	start := (r.AsOf - f.Window) / f.Bucket * f.Bucket
	low := r.figures(field,
		func(a *attempt) bool { return a.earliest >= start && a.acknowledgedAt < cutoff },
		func(a *attempt) bool { return a.earliest >= start && a.declineAcknowledgedAt < cutoff })[kind]
	high := r.figures(field,
		func(a *attempt) bool { return a.latest >= start && a.copies > 0 },
		func(a *attempt) bool { return a.latest >= start && a.declinedCopies > 0 })[kind]
	if a := r.group.outranked; a != nil && a.acknowledgedAt >= cutoff { // so the value may lack the copy that counts
		switch kind {
		case spend:
			high |= outrankedAmount
		case largest:
			high = outrankedAmount | 1<<a.bit
		}
	}
	if field == 0 && r.group.tombstones != nil {
		low = 0
	}
	if field == 0 && r.group.erased {
		high = 0
	}
	switch {
	case r.misdated:
		l.broke("a caller whose clock is hours off got a value: %+v", v)
	case v.Value < low || kind == spend && low&^v.Value != 0:
		l.broke("%s value too low: feature %d of field %d is %#x, and must be at least %#x", v.Status, kind, field, v.Value, low)
	case v.Value > high || kind == spend && v.Value&^high != 0:
		l.broke("%s value too high: feature %d of field %d is %#x, and must be at most %#x", v.Status, kind, field, v.Value, high)
	}
}

// checkDuplicate holds the flag to the two clear cases.
func (l *ledger) checkDuplicate(r *request) {
	a, version := r.attempt, r.Map.Features.Features[spend].Group.Since
	if a.recordedUnder < version {
		a.recordedAt, a.recordedUnder = l.Now(), version
	}
	switch {
	case r.Duplicate && a.requests == 1:
		l.broke("an id that was sent once was called a duplicate")
	case !r.Duplicate && a.recordedAt < r.began && a.recordedUnder == version && r.Values.At(spend).Status == answer.OK:
		l.broke("an id that had been acknowledged wasn't called a duplicate")
	}
}

// checkLimits bounds how many attempts can see a count of L or less: L if all are strict, and otherwise L × seats / majority.
func (l *ledger) checkLimits(r *request) {
	for field, key := range r.keys {
		v := r.Values.At(field*featuresPerKey + attempts)
		for limit := int(v.Value); v.Status == answer.OK && limit <= groupSize; limit++ {
			saw := &r.group.sawAtMost[field][key][limit]
			*saw |= 1 << r.attempt.bit
			allowed := limit * l.Seats / cluster.Majority(l.Seats)
			if r.group.strict {
				allowed = limit
			}
			if passed := bits.OnesCount64(*saw); passed > allowed {
				l.broke("%d attempts saw a count of %d or less (strict: %v)", passed, limit, r.group.strict)
			}
		}
	}
}
