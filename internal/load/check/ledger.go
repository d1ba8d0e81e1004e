package check

import "sync"

// A total is what a bucket or a window holds of the events that were sent, and of those that were acknowledged.
// An event is sent in the bucket of its latest copy and acknowledged in that of its earliest, since either may win.
type total struct{ sent, acked int64 }

// A bucket is a link in a counter's list, which runs from the newest to the oldest.
type bucket struct {
	total
	number int64
	next   int32 // 0 ends the list
}

// A member is the latest buckets in which a distinct member was sent and acknowledged; 0 for never.
type member struct{ sent, acked int64 }

// A ledger is the record of some counters. Its tables hold no pointers, so the garbage collector doesn't scan them.
type ledger struct {
	sync.Mutex
	heads   map[uint64]int32
	buckets []bucket // the first is unused
	free    int32

	// A member that isn't touched for two turns has left every window, and goes with its generation.
	members, oldMembers map[uint64]member
	nextTurn            int64
}

func (l *ledger) init(counters int) {
	l.heads = make(map[uint64]int32, counters)
	l.buckets = make([]bucket, 1, 1+counters)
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
	l.buckets[at].sent += change.sent
	l.buckets[at].acked += change.acked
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

// sum returns a counter's totals from the bucket first on, and from the one after it on.
// On the way it frees a bucket that is older than keep.
func (l *ledger) sum(counter uint64, first, keep int64) (window, next total) {
	for at := l.heads[counter]; at != 0; at = l.buckets[at].next {
		b := &l.buckets[at]
		if b.number >= first {
			window.sent += b.sent
			window.acked += b.acked
		}
		if b.number > first {
			next = window
		}
		if old := b.next; old != 0 && l.buckets[old].number < keep {
			b.next, l.buckets[old].next, l.free = l.buckets[old].next, l.free, old
		}
	}
	return window, next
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
