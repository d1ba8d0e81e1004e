package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/storage/space"
)

const testReplaceAfter = time.Minute

// A model is a controller with nodes that report each second, and moves that take a few.
type model struct {
	*Controller
	tb      testing.TB
	rng     *rand.Rand
	m       *cluster.Map
	down    map[cluster.NodeID]bool
	zones   int
	started int                    // moves
	disks   map[cluster.NodeID]int // how many shards some nodes have room for

	reshardings int
}

func zoneOf(i, zones int) string {
	if zones == 0 {
		return ""
	}
	return fmt.Sprint("z", i%zones)
}

// newModel has enough shards for the cluster to double, or to grow to 30 nodes.
func newModel(tb testing.TB, seed uint64, nodes, zones, seats int) *model {
	tb.Helper()
	return newModelWithShards(tb, seed, nodes, zones, seats, max(20, 2*nodes))
}

func newModelWithShards(tb testing.TB, seed uint64, nodes, zones, seats, shards int) *model {
	tb.Helper()
	var members []cluster.Node
	for i := range nodes {
		members = append(members, cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: zoneOf(i, zones)})
	}
	m, err := cluster.NewMap("test", "", members, seats, shards, new(feature.Set))
	if err != nil {
		tb.Fatal(err)
	}
	c := &model{NewController(testReplaceAfter), tb, rand.New(rand.NewPCG(seed, 0)), m, map[cluster.NodeID]bool{}, zones, 0, nil, 0}
	c.run(time.Second)
	return c
}

func (c *model) adopt(next *cluster.Map, err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
	c.m = next
}

func (c *model) join(count int) {
	for range count {
		i := int(c.m.LastNode)
		c.adopt(Join(c.m, fmt.Sprint("n", i+1), fmt.Sprint("host:", i), zoneOf(i, c.zones)))
	}
}

// step lets a second pass, and reports whether anything is still happening.
func (c *model) step() (busy bool) {
	busy = c.rollOut()
	now, holdings := c.now+time.Second, map[cluster.NodeID][]Holding{}
	for id, s := range c.m.AllShards() {
		holders := s.Seats
		busy = busy || s.Move != nil
		if s.Move != nil && c.rng.IntN(2) == 0 {
			holders = s.WantedSeats()
		}
		for _, node := range holders {
			holdings[node] = append(holdings[node], Holding{id, Settled, shardBytes})
		}
	}
	for _, n := range c.m.Nodes {
		if !c.down[n.ID] {
			c.Observe(now, Report{Node: n.ID, MapVersion: c.m.Version, Shards: holdings[n.ID], FreeBytes: c.freeBeside(n.ID, holdings[n.ID])})
		}
	}
	next := c.Next(now, c.m)
	if next != nil {
		c.checkStep(next)
		c.m = next
	}
	return busy || next != nil
}

// freeBeside fails the test if a node's shards don't fit on its disk.
func (c *model) freeBeside(node cluster.NodeID, held []Holding) int64 {
	room, limited := c.disks[node]
	if !limited {
		return 0
	}
	for _, h := range held {
		if h.Shard != cluster.Control {
			room--
		}
	}
	if room < 0 {
		c.tb.Fatalf("node %d has more shards than fit on its disk", node)
	}
	return space.Reserve + int64(room)*shardBytes
}

func (c *model) run(d time.Duration) {
	for range d / time.Second {
		c.step()
	}
}

func (c *model) settle() {
	c.tb.Helper()
	for steps := 0; c.step(); steps++ {
		if steps > 1000 {
			c.tb.Fatal("the moves never end")
		}
	}
}

// checkStep holds every map to the throttle, and each new move to a live target and a shard that can spare the seat.
func (c *model) checkStep(next *cluster.Map) {
	incoming := map[cluster.NodeID]int{}
	for id, s := range next.AllShards() {
		if nodes := s.Nodes(); len(slices.Compact(slices.Sorted(slices.Values(nodes)))) != len(nodes) {
			c.tb.Fatalf("shard %d has a node twice: %v", id, nodes)
		}
		if s.Move == nil {
			continue
		}
		incoming[s.Move.To]++
		if incoming[s.Move.To] > maxIncoming {
			c.tb.Fatalf("node %d copies too many shards", s.Move.To)
		}
		if s.Move != c.m.Shard(id).Move {
			c.started++
			if c.Presence(s.Move.To) != Up || !canSpare(c, id, s.Seats, s.Move.Seat) {
				c.tb.Fatalf("shard %d can't make the move %+v", id, s.Move)
			}
		}
	}
}

// A spread describes a placement.
type spread struct {
	least, most int // seats on a staying node that is up
	sets        int // distinct sets of nodes
	peers       int // the most other nodes that one shares shards with
	inOneZone   int // the most seats of a shard
}

func (c *model) spread() (s spread) {
	zones, loads := map[cluster.NodeID]string{}, map[cluster.NodeID]int{}
	for _, n := range c.m.Nodes {
		zones[n.ID] = n.Zone
		if n.Leaving == cluster.Staying && !c.down[n.ID] {
			loads[n.ID] = 0
		}
	}
	sets, peers := map[string]bool{}, map[cluster.NodeID][]cluster.NodeID{}
	for _, shard := range c.m.Shards {
		sets[fmt.Sprint(slices.Sorted(slices.Values(shard.Seats)))] = true
		inZone := map[string]int{}
		for _, node := range shard.Seats {
			loads[node]++
			inZone[zones[node]]++
			peers[node] = slices.Compact(slices.Sorted(slices.Values(append(peers[node], shard.Seats...))))
			s.peers, s.inOneZone = max(s.peers, len(peers[node])-1), max(s.inOneZone, inZone[zones[node]])
		}
	}
	counts := slices.Collect(maps.Values(loads))
	s.least, s.most, s.sets = slices.Min(counts), slices.Max(counts), len(sets)
	return s
}

// checkPlacement wants no zone with a majority, and loads within one seat of each other in a zone, or with few zones everywhere.
func (c *model) checkPlacement() {
	c.tb.Helper()
	loads := map[cluster.NodeID]int{}
	for id, s := range c.m.AllShards() {
		inZone := map[string]int{}
		for _, node := range s.Seats {
			n := c.m.Node(node)
			inZone[n.Zone]++
			if c.zones >= 3 && inZone[n.Zone] >= cluster.Majority(len(s.Seats)) {
				c.tb.Fatalf("zone %s has a majority of shard %d", n.Zone, id)
			}
			if n.Leaving != cluster.Staying || c.down[node] {
				c.tb.Fatalf("%s still holds shard %d", n.Name, id)
			}
			if id != cluster.Control {
				loads[node]++
			}
		}
	}
	byZone := map[string][]int{}
	for _, n := range c.m.Nodes {
		if c.zones < 3 {
			n.Zone = ""
		}
		if n.Leaving == cluster.Staying && !c.down[n.ID] {
			byZone[n.Zone] = append(byZone[n.Zone], loads[n.ID])
		}
	}
	for zone, counts := range byZone {
		if slices.Max(counts)-slices.Min(counts) > 1 {
			c.tb.Fatalf("the nodes of zone %q hold %v", zone, counts)
		}
	}
}
