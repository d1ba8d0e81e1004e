package placement

import (
	"cmp"
	"slices"
)

// Fresh lays out new shards on open nodes, of which there must be at least as many as seats.
func Fresh(nodes []Node, shards, seats int) [][]int {
	b := newBoard(nodes, make([][]int, shards), seats)
	for shard := range shards {
		for seat := range seats {
			node, _ := b.bestFor(shard, seat) // the zone limit leaves room for every seat
			b.assign(shard, seat, node)
		}
	}
	b.balance(func(int) bool { return true })
	b.spreadLeads(0)
	return b.shards
}

// Add lays out up to so many more shards, as far as there are open nodes for them. With idleOnly, a node must hold nothing yet.
func Add(nodes []Node, shards [][]int, most int, idleOnly bool) [][]int {
	seats := len(shards[0])
	b := newBoard(nodes, shards, seats)
	for range most {
		if !b.addShard(seats, idleOnly) {
			b.shards = b.shards[:len(b.shards)-1]
			break
		}
	}
	b.spreadLeads(len(shards))
	return b.shards[len(shards):]
}

func (b *board) addShard(seats int, idleOnly bool) (whole bool) {
	shard := len(b.shards)
	b.shards = append(b.shards, nil)
	for seat := range seats {
		node, found := b.bestFor(shard, seat)
		if !found || idleOnly && b.load(node) > 0 {
			return false
		}
		b.assign(shard, seat, node)
	}
	return true
}

// spreadLeads orders the seats of the shards from one on, since a new shard is led from its first.
func (b *board) spreadLeads(from int) {
	leads, zoneLeads := make([]int, len(b.nodes)), map[string]int{}
	for shard, holders := range b.shards {
		if shard >= from {
			leader := slices.MinFunc(holders, func(x, y int) int {
				return cmp.Or(cmp.Compare(leads[x], leads[y]), cmp.Compare(zoneLeads[b.nodes[x].Zone], zoneLeads[b.nodes[y].Zone]))
			})
			holders[slices.Index(holders, leader)], holders[0] = holders[0], leader
		}
		leads[holders[0]]++
		zoneLeads[b.nodes[holders[0]].Zone]++
	}
}

// A Step gives one seat to another node.
type Step struct{ Shard, Seat, To int }

// Freedom says what may be moved at present.
type Freedom struct {
	// Seat reports whether a shard can do without a seat for a moment.
	Seat func(shard, seat int) bool
	// Shard reports whether a shard is well enough for a move that could wait.
	Shard func(shard int) bool
	// OverfillHeirs gives an heir its seats even if it has no room, which shows how much it would need.
	OverfillHeirs bool
}

// Improve returns the steps to the best placement within reach, the most urgent first. A shard's steps must be taken in order.
// bytes has the shards' sizes. A seat that must move is given to a node without room if no other has any.
func Improve(nodes []Node, shards [][]int, bytes []int64, free Freedom) []Step {
	b := newBoard(nodes, shards, len(shards[0]))
	b.bytes, b.overfillHeirs = bytes, free.OverfillHeirs
	holderIs := func(role Role) func(shard, seat int) bool {
		return func(shard, seat int) bool {
			return nodes[b.shards[shard][seat]].Role == role && free.Seat(shard, seat)
		}
	}
	crowded := func(shard, seat int) bool {
		return b.zoneMates(shard, seat, b.shards[shard][seat]) >= b.limit && free.Shard(shard)
	}
	return slices.Concat(b.vacate(holderIs(Dead)), b.vacate(holderIs(Leaving)), b.vacate(crowded), b.balance(free.Shard))
}

// vacate finds other nodes for the seats that must move.
func (b *board) vacate(mustMove func(shard, seat int) bool) (steps []Step) {
	for shard, holders := range b.shards {
		for seat := range holders {
			if !mustMove(shard, seat) {
				continue
			}
			if node, found := b.successor(shard, seat); found {
				b.assign(shard, seat, node)
				steps = append(steps, Step{shard, seat, node})
			}
		}
	}
	return steps
}

func (b *board) successor(shard, seat int) (node int, found bool) {
	for _, heir := range b.nodes[b.shards[shard][seat]].Heirs {
		if b.fits(shard, seat, heir) && (b.overfillHeirs || b.hasRoom(shard, heir)) {
			return heir, true
		}
	}
	return b.bestFor(shard, seat)
}

// balance passes seats to nodes with at least two fewer, for as long as it can.
func (b *board) balance(movable func(shard int) bool) (steps []Step) {
	for before := -1; before < len(steps); {
		before = len(steps)
		takers, most := b.openByLoad()
		for _, taker := range takers {
			if b.load(taker)+2 > most {
				break
			}
			if step, found := b.bestGift(taker, movable); found {
				b.assign(step.Shard, step.Seat, taker)
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// openByLoad returns the open nodes, the emptiest first, and the load of the last.
func (b *board) openByLoad() (open []int, most int) {
	for node, n := range b.nodes {
		if n.Role == Open {
			open, most = append(open, node), max(most, b.load(node))
		}
	}
	slices.SortStableFunc(open, func(x, y int) int { return cmp.Compare(b.load(x), b.load(y)) })
	return open, most
}

// bestGift picks a seat for a node: from the fullest node, and among nodes that the taker already shares shards with.
func (b *board) bestGift(taker int, movable func(shard int) bool) (best Step, found bool) {
	shared := b.countShared(taker)
	leastLoad, bestTies := b.load(taker)+2, 0
	for giver, n := range b.nodes {
		if n.Role != Open || b.load(giver) < leastLoad {
			continue
		}
		for _, shard := range b.held[giver] {
			seat := slices.Index(b.shards[shard], giver)
			if !b.fits(shard, seat, taker) || !b.hasRoom(shard, taker) || !movable(shard) {
				continue
			}
			if ties := b.ties(shard, seat, shared); !found || b.load(giver) > leastLoad || ties > bestTies {
				best, found, leastLoad, bestTies = Step{shard, seat, taker}, true, b.load(giver), ties
			}
		}
	}
	return best, found
}

// ties adds up what a node shares with a shard's holders, leaving out one seat.
func (b *board) ties(shard, seat int, shared []int) (ties int) {
	for i, holder := range b.shards[shard] {
		if i != seat {
			ties += shared[holder]
		}
	}
	return ties
}
