package raft

import (
	"time"

	"example.com/velocity/internal/platform/host"
)

const (
	longestTurn = 200 * time.Millisecond
	longestRest = 100 * time.Millisecond
	// Messages grow from leastSize to mostSize while they arrive within quickTurn, besides the round trip.
	quickTurn           = 2 * time.Millisecond
	leastSize, mostSize = 256 << 10, 1 << 20
)

// A Pacer lets a node's groups send old entries one message at a time, and rests after each for as long as it took to
// arrive. So catching up adds at most one message to any queue, and takes less of a network the busier it is.
// The network also rests while a message is read, so that time is taken off. So is the round trip, which isn't a load on it.
type Pacer struct {
	Host host.Host

	busy    bool
	extra   int // bytes past leastSize
	waiting []func(*turn)
}

// A turn lasts from reading a message until the receiver has it.
type turn struct {
	pacer           *Pacer
	beganAt, sentAt time.Duration
	roundTrip       time.Duration // to its receiver, or zero
	sent, ended     bool
}

// take calls send once the turns before it have ended.
func (p *Pacer) take(send func(*turn)) {
	p.Host.After(0, func() {
		p.waiting = append(p.waiting, send)
		if !p.busy {
			p.next()
		}
	})
}

func (p *Pacer) next() {
	if p.busy = len(p.waiting) > 0; !p.busy {
		return
	}
	send := p.waiting[0]
	p.waiting[0], p.waiting = nil, p.waiting[1:]
	t := &turn{pacer: p, beganAt: p.Host.Now()}
	p.Host.After(longestTurn, t.end)
	send(t)
}

func (p *Pacer) size() int { return leastSize + p.extra }

func (p *Pacer) resize(took time.Duration) {
	step := p.size() / 8
	if took > quickTurn {
		step = -step
	}
	p.extra = min(max(p.extra+step, 0), mostSize-leastSize)
}

// send says that the message is leaving, and that a rest is to follow it.
func (t *turn) send() { t.sent, t.sentAt = true, t.pacer.Host.Now() }

func (t *turn) end() {
	h := t.pacer.Host
	h.After(0, func() {
		if t.ended {
			return
		}
		t.ended = true
		var rest time.Duration
		if t.sent {
			rested, sending := t.sentAt-t.beganAt+t.roundTrip, h.Now()-t.sentAt-t.roundTrip
			rest = max(min(sending, longestRest)-rested, 0)
			t.pacer.resize(sending)
		}
		h.After(rest, t.pacer.next)
	})
}
