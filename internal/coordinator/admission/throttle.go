package admission

import "time"

const (
	// Each call that a node sheds adds one to the pressure, and servedPerShed that are served take one off. So a lasting
	// overload settles where nodes shed about one call in nine.
	servedPerShed = 8
	// Calls are held back only past freePressure, which a brief stall doesn't reach. At mostPressure, one in ten still leaves.
	freePressure, mostPressure, mostHeldBack = 16, 48, 0.9
	// forgetAfter is how long after the last shed call all pressure is gone.
	forgetAfter = 200 * time.Millisecond
)

// A Throttle has a caller that relays refuse the calls that a node would shed. There a refusal would cost a read and a write of a
// socket, which is much of what an answer costs. A window can't do this, since each of many callers has under one call in flight.
// Its zero value is ready.
type Throttle struct {
	pressures map[Traffic]*pressure
	shedAt    time.Duration // the latest of them
}

// Traffic is calls that would be shed alike.
type Traffic struct {
	kind   kindKey
	shards uint64
}

// TrafficOf takes a call, and a set of its shards.
func TrafficOf(t Ticket, shards uint64) Traffic {
	return Traffic{t.kindKey(t.Deadline - t.Timeout), shards}
}

type pressure struct {
	level  float64
	owed   float64 // the fraction of a call that is yet to be held back
	shedAt time.Duration
}

// IsOn reports whether any call was shed lately. Otherwise only NoteShed need be called.
func (t *Throttle) IsOn(now time.Duration) bool {
	if t.pressures != nil && now-t.shedAt > forgetAfter {
		t.pressures = nil
	}
	return t.pressures != nil
}

func (t *Throttle) find(traffic Traffic, now time.Duration) *pressure {
	if p := t.pressures[traffic]; p != nil && now-p.shedAt <= forgetAfter {
		return p
	}
	return nil
}

// NoteShed takes a call that a node has turned away for overload.
func (t *Throttle) NoteShed(traffic Traffic, now time.Duration) {
	const mostKept = 1 << 10
	if t.pressures == nil || len(t.pressures) > mostKept {
		t.pressures = map[Traffic]*pressure{}
	}
	p := t.find(traffic, now)
	if p == nil {
		p = new(pressure)
		t.pressures[traffic] = p
	}
	p.level, p.shedAt, t.shedAt = min(p.level+1, mostPressure), now, now
}

// NoteEnd takes any other call that was sent. Amid sheds, one without an answer was probably shed too late.
func (t *Throttle) NoteEnd(traffic Traffic, answered bool, now time.Duration) {
	switch p := t.find(traffic, now); {
	case p == nil:
	case answered:
		p.level = max(p.level-1.0/servedPerShed, 0)
	default:
		p.level = min(p.level+1, mostPressure)
	}
}

// Refuses reports whether to refuse a call. A patient one is left to wait at the node.
func (t *Throttle) Refuses(traffic Traffic, now time.Duration) bool {
	p := t.find(traffic, now)
	if p == nil || p.level <= freePressure || traffic.kind.urgency == patient {
		return false
	}
	if p.owed += mostHeldBack * (p.level - freePressure) / (mostPressure - freePressure); p.owed < 1 {
		return false
	}
	p.owed--
	return true
}
