package check

import "example.com/velocity/internal/platform/spin"

// A member is the latest buckets in which a distinct member was sent and acknowledged; 0 for never.
type member struct{ sent, acked int64 }

// members are those of all tracked keys. They are spread by their own names, since growing a table with all of a hot key's
// would hold up the senders for 10 ms or more.
type members struct {
	life  int64 // after which one that isn't touched has left every window
	parts [ledgerCount]memberPart
}

// A memberPart keeps two generations, and drops the older once in each life.
type memberPart struct {
	spin.Mutex
	young, old table[member]
	nextTurn   int64
}

func (ms *members) init(room int) {
	for i := range ms.parts {
		ms.parts[i].young, ms.parts[i].old = newTable[member](room/len(ms.parts)), newTable[member](0)
	}
}

func (ms *members) lock(name uint64) *memberPart {
	p := &ms.parts[name%uint64(len(ms.parts))]
	p.Lock()
	return p
}

func (ms *members) get(name uint64) member {
	p := ms.lock(name)
	defer p.Unlock()
	return p.get(name)
}

// raise moves a member up to the given buckets, where they are later than its own, and returns where it was.
func (ms *members) raise(name uint64, to member, now int64) (was member) {
	p := ms.lock(name)
	defer p.Unlock()
	p.turn(now, ms.life)
	was = p.get(name)
	latest, _ := p.young.add(name)
	*latest = member{max(was.sent, to.sent), max(was.acked, to.acked)}
	return was
}

func (p *memberPart) get(name uint64) member {
	if c := p.young.find(name); c.taken {
		return c.value
	}
	return p.old.find(name).value
}

func (p *memberPart) turn(now, period int64) {
	if now < p.nextTurn {
		return
	}
	if p.nextTurn != 0 {
		p.old.clear()
		p.young, p.old = p.old, p.young
	}
	p.nextTurn = now + period
}
