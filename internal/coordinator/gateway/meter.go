// Package gateway keeps a node's frames full. A gateway is a node that coordinates other processes' calls, and each of its flushes
// costs every replica a frame, however few rows that has. So callers gather on as few gateways as their load needs, and calls
// wait a little for each other where that pays. See journal/full-frames.md.
package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// A gap is the least time from one flush to the next.
const (
	// ShortGap is for reads, and for a load that has nothing to gain by waiting.
	ShortGap = 200 * time.Microsecond
	// longGap leaves a timer room to be late, so that no call is held for over 500 µs.
	longGap = 450 * time.Microsecond
)

const (
	// At fullRate calls a second, a flush after longGap has about 16, and its frames cost little beside their rows.
	fullRate = 32_000
	// Under gatheringRate, a longer gap would add less than one call to a flush.
	gatheringRate = 4_000
	// A gateway is roomy if it could take twice its calls with some to spare.
	roomyRate = fullRate * 2 / 5
	// These are shares of the front threads' time.
	halfBusy, overBusy = 0.5, 0.8
	// Those shares alone say little: a thread that is 92% busy may be prompt, and take twice the calls in fuller rounds.
	// So a busy gateway also goes by its flushes a second, which longGap alone would keep at about 2,000.
	promptFlushes, lateFlushes = 1500, 1000
	// From halfBusy to fullBusy the gap grows, since a flush costs the nodes as much as three calls. See journal/the-way-in-at-its-floor.md.
	fullBusy = 0.9

	// sampleEvery keeps the meter off most flushes.
	sampleEvery = 2 * time.Millisecond
	// memory is how long a sample counts. A burst of 500,000 calls a second makes a roomy gateway crowded within 7 ms.
	memory = 100 * time.Millisecond
)

// A Meter follows one gateway's load. Any goroutine may call Load, and one at a time the rest.
type Meter struct {
	takeWorked func() time.Duration

	calls, flushes   int // since sampledAt
	sampledAt        time.Duration
	rate, pace, busy float64 // moving averages of calls and flushes a second, and of the fronts' share
	thin             bool    // the cluster's shards are on different nodes; otherwise frames fill by themselves, and waiting pays only on a busy node

	_    cpu.CacheLinePad // every answer reads the load, and every flush changes the rest
	load atomic.Uint32
}

// NewMeter takes a function that returns how long an average front thread has worked since it was last called.
func NewMeter(takeWorked func() time.Duration) *Meter { return &Meter{takeWorked: takeWorked} }

// Note counts the calls of a flush.
func (m *Meter) Note(calls int, layout *cluster.Map, now time.Duration) {
	m.calls, m.flushes = m.calls+calls, m.flushes+1
	span := now - m.sampledAt
	if span < sampleEvery {
		return
	}
	weight := min(float64(span)/float64(memory), 1)
	m.rate += weight * (float64(m.calls)/span.Seconds() - m.rate)
	m.pace += weight * (float64(m.flushes)/span.Seconds() - m.pace)
	m.busy += weight * (float64(m.takeWorked())/float64(span) - m.busy)
	m.calls, m.flushes, m.sampledAt, m.thin = 0, 0, now, layout.Divided()
	m.load.Store(uint32(m.judge(layout)))
}

// Gap returns how long writes should gather after a flush.
func (m *Meter) Gap() time.Duration {
	if m.thin && m.rate >= gatheringRate {
		return longGap
	}
	pressure := min(max((m.busy-halfBusy)/(fullBusy-halfBusy), 0), 1)
	return ShortGap + time.Duration(pressure*float64(longGap-ShortGap))
}

// Load returns what the gateway tells its callers.
func (m *Meter) Load() wire.Load { return wire.Load(m.load.Load()) }

func (m *Meter) judge(layout *cluster.Map) wire.Load {
	switch {
	case m.busy > overBusy && m.pace < lateFlushes:
		return wire.FullGateway
	case m.rate > fullRate && m.pace < lateFlushes && layout.Large(): // it spaces its flushes since its network queues: see journal/scaling.md
		return wire.FullGateway
	case m.rate > fullRate:
		return wire.CrowdedGateway
	case m.thin && m.rate < roomyRate && (m.busy < halfBusy || m.pace > promptFlushes):
		return wire.RoomyGateway
	}
	return wire.SteadyGateway
}
