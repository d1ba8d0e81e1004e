package serve

import (
	"cmp"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/transport/wire"
)

// A write that only a minority takes is never acknowledged, yet the log brings it to the others. Replicas that each took
// whatever came just as they had room would so keep each other full, for as long as the load lasts. So they agree on the
// share of writes to decline, and all choose the same ones.
// Before that they warn the callers, which then hold writes back. One that a shard declines may be stored by the others, and has to be delivered.

// warnFrom is a share of the budget.
const warnFrom = 7. / 8

// isShed reports whether a write is among those that are declined at some level. The first level only warns.
func isShed(id wire.FrameID, shed uint8) bool {
	return shed > 1 && xxhash.Sum64(id.Append(make([]byte, 0, 32)))%(math.MaxUint8-1) < uint64(shed-1)
}

// full reports that the replica has used up its budget, or that its workers are far behind.
func (p *Path) full() bool { return p.Counters.Full() || p.busy() }

// busy reports that a frame would wait too long for the workers.
func (p *Path) busy() bool { return p.Counters.Busy() && !p.storesOnly() }

// spares reports whether a write is taken even while others are declined. Light callers have a reserve beyond the budget.
func (p *Path) spares(id wire.FrameID, size int) bool {
	return p.shares.Light(id.Coordinator, size, min(p.mostUnlogged(p.Counters.Budget()), p.Counters.Budget())/4)
}

// reviewShares remembers a flood for as long as it keeps other writes out altogether.
func (p *Path) reviewShares() {
	if p.HasCounters() && p.full() {
		return
	}
	if p.shares.NoteRoom(); p.member.ShedByMajority(p.Shed()) < math.MaxUint8 {
		p.shares.Fade(p.Host.Now())
	}
}

// Shed returns the replica's own membership.Condition.Shed.
func (p *Path) Shed() uint8 {
	room := 1 - float64(p.crowding)
	if room == 1 && p.fill() < warnFrom && !p.strain.warns {
		return 0
	}
	return max(uint8(math.MaxUint8*(1-room*room)), 1)
}

// leastUnlogged bytes outlast an election, however small the budget is.
const leastUnlogged = 4 << 20

// mostUnlogged returns the bytes of unlogged rows that fill a budget by themselves.
func (p *Path) mostUnlogged(budget int64) int64 {
	return cmp.Or(int64(p.config.MostUnlogged), max(budget, leastUnlogged))
}

// UnloggedPart implements counters.Config.Unlogged.
func (p *Path) UnloggedPart(budget int64) int64 {
	return int64(float64(p.orderer.Bytes()) / float64(p.mostUnlogged(budget)) * float64(budget))
}

func (p *Path) fill() float64 {
	if !p.HasCounters() {
		return 0
	}
	return p.Counters.Fill()
}

// crowding is zero until the budget is used up. It then follows the peaks of its use, from one there to zero at three quarters.
type crowding float64

// crowdingFades is longer than the log's ups and downs, and than peers take to hear of a change.
const crowdingFades = 400 * time.Millisecond

func (c *crowding) note(fill float64) {
	if *c > 0 || fill >= 1 {
		*c = max(*c, crowding(min(4*fill-3, 1)))
	}
}

func (c *crowding) tick(fill float64) {
	*c = max(*c-crowding(core.TickEvery)/crowding(crowdingFades), 0)
	c.note(fill)
}
