// Package placement decides which nodes hold each shard. It is pure and deterministic, and knows nodes and shards by position.
//
// In order of importance: no zone has a majority of a shard's seats, each disk has room for its shards, nodes hold equally
// many seats, and a node shares its shards with few other nodes.
package placement

import "slices"

// leastZones is how many it takes for a shard to outlive any one of them.
const leastZones = 3

// A Role says what a node may be given or relieved of.
type Role uint8

// The roles.
const (
	Open    Role = iota // takes seats and gives them up
	Away                // keeps its seats, and takes no more
	Dead                // gives up its seats, but its zone still counts
	Leaving             // gives up its seats
)

// A Node is one candidate for seats.
type Node struct {
	Zone string // empty for a node that no zone's limit applies to
	Role Role
	// Heirs are offered a leaving node's seats first.
	Heirs []int
	// Room is how many more bytes it can take, if it is Limited.
	Room    int64
	Limited bool
}

// HasRoom reports whether the node's disk can take so many bytes.
func (n Node) HasRoom(bytes int64) bool { return !n.Limited || bytes == 0 || bytes <= n.Room }

// A board is a placement being worked on.
type board struct {
	nodes  []Node
	shards [][]int // the node in each seat
	held   [][]int // each node's shards
	limit  int     // of a shard's seats in one zone
	shared []int   // scratch for countShared
	bytes  []int64 // each shard's size; nil for new shards
	taken  []int64 // what each node has been assigned

	overfillHeirs bool
}

func newBoard(nodes []Node, shards [][]int, seats int) *board {
	b := &board{nodes: nodes, held: make([][]int, len(nodes)), limit: ZoneLimit(nodes, seats), shared: make([]int, len(nodes))}
	b.taken = make([]int64, len(nodes))
	for shard, holders := range shards {
		b.shards = append(b.shards, slices.Clone(holders))
		for _, node := range holders {
			b.held[node] = append(b.held[node], shard)
		}
	}
	return b
}

// ZoneLimit returns how many of a shard's seats one zone may have: fewer than a majority, if the nodes allow that.
func ZoneLimit(nodes []Node, seats int) int {
	sizes := map[string]int{}
	for _, n := range nodes {
		if n.Role != Leaving {
			sizes[n.Zone]++
		}
	}
	unzoned := sizes[""]
	delete(sizes, "")
	if len(sizes) < leastZones {
		return seats
	}
	for limit := max(seats/2, 1); limit < seats; limit++ {
		room := unzoned
		for _, size := range sizes {
			room += min(size, limit)
		}
		if room >= seats {
			return limit
		}
	}
	return seats
}

func (b *board) load(node int) int { return len(b.held[node]) }

// zoneMates counts a shard's holders in a node's zone, leaving out one seat.
func (b *board) zoneMates(shard, seat, node int) (mates int) {
	zone := b.nodes[node].Zone
	for i, holder := range b.shards[shard] {
		if i != seat && zone != "" && b.nodes[holder].Zone == zone {
			mates++
		}
	}
	return mates
}

// fits reports whether a node may take a seat.
func (b *board) fits(shard, seat, node int) bool {
	return b.nodes[node].Role == Open && !slices.Contains(b.shards[shard], node) && b.zoneMates(shard, seat, node) < b.limit
}

// hasRoom reports whether a node's disk can take a shard. The seats that it gives away don't count, since they may go later.
func (b *board) hasRoom(shard, node int) bool {
	return b.bytes == nil || b.nodes[node].HasRoom(b.taken[node]+b.bytes[shard])
}

// countShared returns, for each node, how many shards it shares with the given ones. The result is valid until the next call.
func (b *board) countShared(with ...int) []int {
	clear(b.shared)
	for _, node := range with {
		for _, shard := range b.held[node] {
			for _, holder := range b.shards[shard] {
				b.shared[holder]++
			}
		}
	}
	return b.shared
}

// bestFor returns the node that should take a seat, which may be one past the shard's last. It lacks room only if all do.
func (b *board) bestFor(shard, seat int) (best int, found bool) {
	others := slices.Clone(b.shards[shard])
	if seat < len(others) {
		others = slices.Delete(others, seat, seat+1)
	}
	shared := b.countShared(others...)
	var bestRank [4]int
	for node := range b.nodes {
		if found && bestRank[0] == 0 && b.load(node) > bestRank[1] || !b.fits(shard, seat, node) {
			continue
		}
		rank := [4]int{0, b.load(node), -shared[node], b.zoneMates(shard, seat, node)}
		if !b.hasRoom(shard, node) {
			rank[0] = 1
		}
		if !found || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank, found = node, rank, true
		}
	}
	return best, found
}

// assign gives a node a seat, which may be one past the shard's last.
func (b *board) assign(shard, seat, node int) {
	if seat == len(b.shards[shard]) {
		b.shards[shard] = append(b.shards[shard], node)
	} else {
		old := b.shards[shard][seat]
		b.held[old] = slices.DeleteFunc(b.held[old], func(s int) bool { return s == shard })
		b.shards[shard][seat] = node
	}
	b.held[node] = append(b.held[node], shard)
	if b.bytes != nil {
		b.taken[node] += b.bytes[shard]
	}
}
