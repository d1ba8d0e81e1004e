package check

import "example.com/velocity/internal/tools/load/traffic"

// A place is where a tracked key's counters are.
type place struct {
	key   uint64
	first int32
}

func (c *Checker) lock(key uint64) *ledger {
	l := &c.ledgers[key%ledgerCount]
	l.Lock()
	return l
}

// A tally is one attempt's view of one counter, while the counter's ledger and the event are locked.
type tally struct {
	*rule
	ledger  *ledger
	members *members
	began   int64
	key     uint64
	counter *counter
	request *traffic.Request
	event   *copies
}

// tally returns the view of a group's i-th counter.
func (c *Checker) tally(a *Attempt, l *ledger, at place, g *group, i int) tally {
	return tally{&g.rules[i], l, &c.members, a.began, at.key, &l.counters[int(at.first)+i], a.request, a.event.seenBy(&g.rules[i], a.request)}
}

func (t *tally) memberName() uint64 {
	return traffic.Scramble(traffic.Scramble(t.key+uint64(t.index)) + t.request.Values[t.of])
}

func (t *tally) raiseMember(to member) {
	t.ledger.raise(t.counter, t.members.raise(t.memberName(), to, t.began), to)
}

// scored returns the buckets in which the ledger already holds what the request adds.
func (t *tally) scored() (held member) {
	if t.sharesMember(t.request) {
		return t.members.get(t.memberName())
	}
	held.sent = t.bucketOf(t.event.latest)
	if t.event.acked {
		held.acked = t.bucketOf(t.event.earliest)
	}
	return held
}

// plusScored adds the scored event to a window that doesn't hold it: a reply counts it once, whatever its time.
func (t *tally) plusScored(sum, heldIn, first int64) int64 {
	if heldIn == 0 || heldIn < first {
		return sum + t.weight(t.request)
	}
	return sum
}

// sum keeps the buckets that an overdue reply, or one from a slow clock, may still be judged by.
func (t *tally) sum(first int64) *sums {
	return t.ledger.sum(t.counter, first, first-1-3*slack/t.bucket)
}

func (t *tally) least(now int64) [2]int64 {
	first, heldIn := t.firstBucket(now), t.scored().acked
	s := t.sum(first)
	if t.subtracted { // the request's own revision may not be stored
		return [2]int64{s.window.acked, s.next.acked}
	}
	return [2]int64{t.plusScored(s.window.acked, heldIn, first), t.plusScored(s.next.acked, heldIn, first+1)}
}

func (t *tally) most(asOf int64) int64 {
	first := t.firstBucket(asOf)
	return t.plusScored(t.sum(first).window.sent, t.scored().sent, first)
}

func (t *tally) recordSent() {
	weight, to := t.weight(t.request), t.bucketOf(t.request.Time)
	switch from := t.bucketOf(t.event.latest); {
	case t.sharesMember(t.request):
		t.raiseMember(member{sent: to})
	case weight != 0 && to > from:
		t.ledger.move(t.counter, from, to, total{sent: weight})
	}
}

func (t *tally) recordAcked() {
	switch weight, in := t.weight(t.request), t.bucketOf(t.event.earliest); {
	case t.sharesMember(t.request):
		t.raiseMember(member{acked: in})
	case weight != 0:
		t.ledger.add(t.counter, in, total{acked: weight})
	}
}
