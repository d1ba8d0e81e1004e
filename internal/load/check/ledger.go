package check

import "sync"

// A total is what a bucket or a window holds of the events that were sent, and of those that were acknowledged.
// An event is sent in the bucket of its latest copy and acknowledged in that of its earliest, since either may win.
type total struct{ sent, acked int64 }

func (t *total) add(other total) {
	t.sent += other.sent
	t.acked += other.acked
}

// A bucket is a link in a counter's list, which runs from the newest to the oldest.
type bucket struct {
	total
	number int64
	next   int32 // 0 ends the list
}

// A member is the latest buckets in which a distinct member was sent and acknowledged; 0 for never.
type member struct{ sent, acked int64 }

// sums are a counter's totals from the bucket first on, and from the one after it on.
type sums struct {
	first        int64
	window, next total
}

func (s *sums) add(number int64, change total) {
	if number >= s.first {
		s.window.add(change)
	}
	if number > s.first {
		s.next.add(change)
	}
}

// longList is the number of buckets from which a counter's sums are kept, so that a hot key's list isn't walked each time.
const longList = 6

// A ledger is the record of some counters. Its tables hold no pointers, so the garbage collector doesn't scan them.
type ledger struct {
	sync.Mutex
	heads   map[uint64]int32
	buckets []bucket // the first is unused
	free    int32
	kept    map[uint64]sums // the latest sums of long lists

	// A member that isn't touched for two turns has left every window, and goes with its generation.
	members, oldMembers map[uint64]member
	nextTurn            int64
}

func (l *ledger) init(counters int) {
	l.heads, l.kept = make(map[uint64]int32, counters), map[uint64]sums{}
	l.buckets = make([]bucket, 1, 1+counters)
	clear(l.buckets[:cap(l.buckets)]) // takes the page faults before the run
	l.members, l.oldMembers = make(map[uint64]member, counters/8), map[uint64]member{}
}

// add changes one bucket of a counter.
func (l *ledger) add(counter uint64, number int64, change total) {
	var before int32
	at := l.heads[counter]
	for at != 0 && l.buckets[at].number > number {
		before, at = at, l.buckets[at].next
	}
	if at == 0 || l.buckets[at].number != number {
		at = l.newBucket(bucket{number: number, next: at})
		if before == 0 {
			l.heads[counter] = at
		} else {
			l.buckets[before].next = at
		}
	}
	l.buckets[at].add(change)
	if s, kept := l.kept[counter]; kept {
		s.add(number, change)
		l.kept[counter] = s
	}
}

func (l *ledger) newBucket(b bucket) int32 {
	at := l.free
	if at == 0 {
		l.buckets = append(l.buckets, b)
		return int32(len(l.buckets) - 1)
	}
	l.free, l.buckets[at] = l.buckets[at].next, b
	return at
}

// sum adds up a counter from the bucket first on. On the way it frees buckets that are older than keep.
func (l *ledger) sum(counter uint64, first, keep int64) sums {
	s, kept := l.kept[counter]
	if kept && s.first == first {
		return s
	}
	s, length := sums{first: first}, 0
	for at := l.heads[counter]; at != 0; at = l.buckets[at].next {
		b := &l.buckets[at]
		s.add(b.number, b.total)
		length++
		for old := b.next; old != 0 && l.buckets[old].number < keep; old = b.next {
			b.next, l.buckets[old].next, l.free = l.buckets[old].next, l.free, old
		}
	}
	if kept || length >= longList {
		l.kept[counter] = s
	}
	return s
}

func (l *ledger) member(name uint64) member {
	if m, found := l.members[name]; found {
		return m
	}
	return l.oldMembers[name]
}

// raise moves a member of a counter up to the given buckets, where they are later than its own.
func (l *ledger) raise(counter, name uint64, to member) {
	m := l.member(name)
	if to.sent > m.sent {
		l.move(counter, m.sent, to.sent, total{sent: 1})
	}
	if to.acked > m.acked {
		l.move(counter, m.acked, to.acked, total{acked: 1})
	}
	l.members[name] = member{max(m.sent, to.sent), max(m.acked, to.acked)}
}

// move takes an amount out of one bucket, unless that is 0, and puts it in another.
func (l *ledger) move(counter uint64, from, to int64, amount total) {
	if from != 0 {
		l.add(counter, from, total{-amount.sent, -amount.acked})
	}
	l.add(counter, to, amount)
}

// turn starts a new generation of members once in each period.
func (l *ledger) turn(now, period int64) {
	if now < l.nextTurn {
		return
	}
	if l.nextTurn != 0 {
		clear(l.oldMembers)
		l.members, l.oldMembers = l.oldMembers, l.members
	}
	l.nextTurn = now + period
}
