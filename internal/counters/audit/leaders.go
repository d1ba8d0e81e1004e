package audit

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/prefetch"
)

// leaders has each member's latest bucket and each bucket's extreme so far, and keeps a ledger in step with them.
type leaders struct {
	scope    *scope
	ledger   ledger
	members  table[uint32] // in seconds
	extremes table[int64]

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
	value   int64 // for an extreme
	part    int   // of the tables
}

// mostWaiting bounds the cache lines that have been fetched and not used.
const mostWaiting = 128

func (l *leaders) addMember(f *feature.Feature, at place, member event.Hash) {
	leader := at.key.Combine(event.Hash{Hi: uint64(f.Bit)}).Combine(member)
	l.members.prefetch(&l.lines, partOf(at.key), leader)
	l.add(challenger{f, at, leader, 0, partOf(at.key)})
}

func (l *leaders) addExtreme(f *feature.Feature, at place, value int64) {
	l.extremes.prefetch(&l.lines, partOf(at.key), at.hash())
	l.add(challenger{f, at, at.hash(), value, partOf(at.key)})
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
		if c := &l.waiting[i]; c.feature.Kind == feature.Distinct {
			l.moveMember(c)
		} else {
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

func (l *leaders) bytes() int64 { return l.members.bytes + l.extremes.bytes }

func (l *leaders) drop(part int) {
	l.members.drop(part)
	l.extremes.drop(part)
}
