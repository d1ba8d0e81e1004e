package pool

import (
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
)

// mostWaiting bounds the backlog. Past it, the flows with more than an equal part of it are cut.
const mostWaiting = 1 << 17

// A route is a caller and a shard.
type route struct {
	caller int
	shard  cluster.ShardID
}

// A backlog divides a full window among flows.
//
// Calls in flight can't be taken back, and a flood or a slow shard can hold all the window for long. So each flow has
// a reserve, an equal part of half the window, which it may fill whatever the others hold. Flows take turns at any other room.
type backlog struct {
	inFlight func(route) int

	flows  [][]*flow // by caller, and then by shard
	active []*flow   // those that have had a call within calmAfter
	length int
	turn   int
	listed []*flow // scratch
}

func (b *backlog) flow(r route) *flow {
	for r.caller >= len(b.flows) {
		b.flows = append(b.flows, nil)
	}
	byShard := &b.flows[r.caller]
	for int(r.shard) >= len(*byShard) {
		*byShard = append(*byShard, &flow{route: route{r.caller, cluster.ShardID(len(*byShard))}})
	}
	return (*byShard)[r.shard]
}

func (b *backlog) add(w waitingCall, now time.Duration) {
	f := b.flow(w.route)
	if f.usedAt == 0 {
		b.active = append(b.active, f)
	}
	f.usedAt = now
	f.add(w, now)
	b.length++
}

// takeReserves appends the calls that fit in their flows' reserves.
func (b *backlog) takeReserves(calls []*coordinator.Call, window int, now time.Duration) []*coordinator.Call {
	reserve := max(window/2/len(b.active), 1)
	hasRoom := func(f *flow) bool { return b.inFlight(f.route)+f.taken < reserve }
	b.listed = b.listed[:0]
	for _, f := range b.active {
		for f.length() > 0 && hasRoom(f) {
			w := f.takeNext(false)
			b.length--
			for shard := range w.call.Shards {
				if other := b.flow(route{w.caller, shard}); other != f && !hasRoom(other) {
					w.shard = shard
				}
			}
			if w.shard != f.shard { // it waits there, and holds up none that can go
				b.add(w, now)
				continue
			}
			calls = append(calls, w.call)
			for shard := range w.call.Shards {
				needed := b.flow(route{w.caller, shard})
				if needed.taken++; needed.taken == 1 {
					b.listed = append(b.listed, needed)
				}
			}
		}
	}
	for _, f := range b.listed {
		f.taken = 0
	}
	return calls
}

// takeInTurns appends a call of each flow in turn, until there are most.
func (b *backlog) takeInTurns(calls []*coordinator.Call, most int, allFit bool) []*coordinator.Call {
	b.listed = slices.DeleteFunc(append(b.listed[:0], b.active...), func(f *flow) bool { return f.length() == 0 })
	for len(calls) < most && len(b.listed) > 0 {
		b.turn %= len(b.listed)
		f := b.listed[b.turn]
		calls = append(calls, f.takeNext(allFit).call)
		if b.length--; f.length() == 0 {
			b.listed = slices.Delete(b.listed, b.turn, b.turn+1)
		} else {
			b.turn++
		}
	}
	return calls
}

// noteFlush tells the flows of a flush, and lets the idle ones go.
func (b *backlog) noteFlush(usedAllRoom bool, now time.Duration) {
	b.active = slices.DeleteFunc(b.active, func(f *flow) bool {
		f.noteBacklog(usedAllRoom, now)
		if f.length() > 0 || now-max(f.usedAt, f.shedAt) < calmAfter {
			return false
		}
		*f = flow{route: f.route}
		return true
	})
}

// abandon appends all the calls.
func (b *backlog) abandon(refused []*coordinator.Call) []*coordinator.Call {
	return b.takeInTurns(refused, math.MaxInt, true)
}

// expire appends the calls that were held back until their deadline.
func (b *backlog) expire(refused []*coordinator.Call, now time.Duration) []*coordinator.Call {
	for i := 0; i < len(b.active) && b.length > 0; i++ {
		b.active[i].expire(now, func(w waitingCall) { refused, b.length = append(refused, w.call), b.length-1 })
	}
	return refused
}

// shed appends the excess of the flows that are overloaded.
func (b *backlog) shed(refused []*coordinator.Call, now time.Duration) []*coordinator.Call {
	most := math.MaxInt
	if b.length > mostWaiting {
		most = mostWaiting / len(b.active)
	}
	for i := 0; i < len(b.active) && b.length > 0; i++ {
		b.active[i].shed(most, now, func(w waitingCall) { refused, b.length = append(refused, w.call), b.length-1 })
	}
	return refused
}
