package audit

import (
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/prefetch"
)

// leaders has each member's latest bucket, each bucket's extreme and each key's newest events so far, and keeps a ledger in step with them.
type leaders struct {
	scope    *scope
	ledger   ledger
	members  table[uint32] // in seconds
	extremes table[int64]
	recents  table[record.Entry]
	doubts   table[record.Doubt]

	waiting []challenger // for their slots to be fetched
	lines   prefetch.List

	seen     [parts]int64 // challengers
	deferred *spill       // unless it is nil, it takes them all
}

// A challenger is an event that may displace a leader.
type challenger struct {
	feature *feature.Feature
	at      place
	leader  event.Hash
	value   int64  // for an extreme, a last or a same
	id      uint64 // for those two, whose place has the event's own time. In a last_seen it is zero, but for raiseBound
	part    int    // of the tables
}

// mostWaiting bounds the cache lines that have been fetched and not used.
const mostWaiting = 128

func (l *leaders) addMember(f *feature.Feature, at place, member event.Hash) {
	leader := at.key.Combine(event.Hash{Hi: uint64(f.Bit)}).Combine(member)
	l.members.prefetch(&l.lines, partOf(at.key), leader)
	l.add(challenger{f, at, leader, 0, 0, partOf(at.key)})
}

func (l *leaders) addExtreme(f *feature.Feature, at place, value int64) {
	l.extremes.prefetch(&l.lines, partOf(at.key), at.hash())
	l.add(challenger{f, at, at.hash(), value, 0, partOf(at.key)})
}

func (l *leaders) addRecent(f *feature.Feature, key event.Hash, e record.Entry) {
	leader := placeOf(key, f, 0).hash()
	l.recents.prefetch(&l.lines, partOf(key), leader)
	l.add(challenger{f, placeOf(key, f, e.Time), leader, e.Value, e.ID, partOf(key)})
}

func (l *leaders) add(c challenger) {
	if l.deferred != nil {
		l.putOff(&c)
		return
	}
	l.seen[c.part]++
	l.waiting = append(l.waiting, c)
	if len(l.waiting) == mostWaiting {
		l.flush()
	}
}

// flush brings the ledger up to date.
func (l *leaders) flush() {
	l.lines.Issue()
	for i := range l.waiting {
		switch c := &l.waiting[i]; {
		case c.feature.Kind == feature.Distinct:
			l.moveMember(c)
		case isRecent(c.feature):
			l.insertRecent(c)
		case c.id != 0:
			l.raiseBound(c)
		default:
			l.raiseExtreme(c)
		}
	}
	l.waiting = l.waiting[:0]
}

func (l *leaders) moveMember(c *challenger) {
	latest, isNew := l.members.take(c.part, c.leader)
	former := placeOf(c.at.key, c.feature, int64(*latest)*feature.Second)
	if !isNew && c.at.start <= former.start {
		return
	}
	*latest = uint32(c.at.start / feature.Second)
	if !isNew && l.scope.covers(c.feature, former.start) {
		l.ledger.add(former, number(-1))
	}
	if l.scope.covers(c.feature, c.at.start) {
		l.ledger.add(c.at, number(1))
	}
}

func (l *leaders) raiseExtreme(c *challenger) {
	best, isNew := l.extremes.take(c.part, c.leader)
	switch least := c.feature.Kind == feature.FirstSeen || c.feature.Kind == feature.Min; {
	case isNew:
		l.ledger.add(c.at, extreme(c.value))
	case least && c.value < *best, !least && c.value > *best:
		l.ledger.add(c.at, extreme(c.value).minus(extreme(*best)))
	default:
		return
	}
	*best = c.value
}

// insertRecent keeps a key's newest events in a ring, oldest first. The leader's own slot counts all that have entered it.
func (l *leaders) insertRecent(c *challenger) {
	e, depth := record.Entry{Time: c.at.start, Value: c.value, ID: c.id}, int64(c.feature.Depth)
	isBefore := func(other record.Entry) bool { return e.Time < other.Time || e.Time == other.Time && e.ID > other.ID }
	slot := func(leader event.Hash) *record.Entry { // which is valid until the next call
		held, _ := l.recents.take(c.part, leader)
		return held
	}
	ring := func(n int64) *record.Entry {
		return slot(c.leader.Plus(event.Hash{Hi: uint64(n % depth)}).Combine(event.Hash{}))
	}
	entered := slot(c.leader).Value
	if entered >= depth {
		oldest := *ring(entered)
		if isBefore(oldest) {
			return
		}
		l.enter(c, oldest, figure{}.minus(recent(oldest)))
	}
	l.enter(c, e, recent(e))
	n := entered
	for ; n > max(entered+1-depth, 0) && isBefore(*ring(n - 1)); n-- {
		newer := *ring(n - 1)
		*ring(n) = newer
	}
	*ring(n) = e
	slot(c.leader).Value++
}

// enter adds to the bucket of an event on a challenger's key.
func (l *leaders) enter(c *challenger, e record.Entry, amount figure) {
	if l.scope.covers(c.feature, e.Time) {
		l.ledger.add(placeOf(c.at.key, c.feature, e.Time-e.Time%c.feature.Bucket), amount)
	}
}

func (l *leaders) bytes() int64 {
	return l.members.bytes + l.extremes.bytes + l.recents.bytes + l.doubts.bytes
}

func (l *leaders) drop(part int) {
	l.members.drop(part)
	l.extremes.drop(part)
	l.recents.drop(part)
	l.doubts.drop(part)
}
