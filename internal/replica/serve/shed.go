package serve

import (
	"cmp"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/transport/wire"
)

// A write that only a minority takes is never acknowledged, yet the log brings it to the others. If each replica took whatever
// came while it had room, they would keep each other full of such writes for as long as the load lasted. So the replicas agree
// on the share of writes to decline, and all choose the same ones, by a hash of the frame's id.
// Before they decline any, they warn the callers, which then hold writes back. That is cheaper, since an event that one shard
// declines may be stored by its other shards, and must then be delivered.

// warnFrom is the share of the budget in use from which callers are warned.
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

// reviewShares lets the record of who has sent how much fade. It doesn't fade while the replica is full or all writes are
// declined, or a flood would come to pass for a light caller.
func (p *Path) reviewShares() {
	if p.HasCounters() && p.full() {
		return
	}
	if p.shares.NoteRoom(); p.member.ShedByMajority(p.Shed()) < math.MaxUint8 {
		p.shares.Fade(p.Host.Now())
	}
}

// Shed returns how hard the replica wants its shard to shed writes: zero not at all, one only to warn, and 255 to decline them
// all. Its peers get that as membership.Condition.Shed.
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

// crowding says how short of room the replica has lately been, from zero to one. It is zero until the budget is used up. From
// then on it follows the peaks of the budget's use: one when all is used, and zero at three quarters.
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
