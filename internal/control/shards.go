package control

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/placement"
)

// A cluster has one shard for each group of nodes that can hold one, unless an operator has fixed the number.
// A new shard is founded empty, and is given keys only once it serves. Package rollout then takes the steps that move them.

// FixShards returns the map with that number, or with zero one in which it follows the nodes. It returns nil if m says so already.
func FixShards(m *cluster.Map, count int) *cluster.Map {
	if count == m.FixedShards {
		return nil
	}
	next := m.Next()
	next.FixedShards = count
	return next
}

// seatsOnNode is how many seats of data shards a node may have. Each beats ten times a second, and has a log of its own to sync.
const seatsOnNode = 256

// shardsThatFit returns the most that give no node too many seats, if they are spread evenly.
// memorySeats is how many the smallest node has the memory for, or zero if that isn't known.
func shardsThatFit(m *cluster.Map, memorySeats int) int {
	return staying(m) * min(cmp.Or(memorySeats, seatsOnNode), seatsOnNode) / m.Seats()
}

// memorySeatsIn returns that for the nodes that stay.
func memorySeatsIn(m *cluster.Map, nodes Survey) (least int) {
	for _, n := range m.Nodes {
		if n.Leaving == cluster.Staying {
			least = FewerSeats(least, nodes.MostSeats(n.ID))
		}
	}
	return least
}

// checkSeatsWithout refuses a departure that gives the other nodes too many seats, unless it repairs the cluster.
func checkSeatsWithout(n *cluster.Node, before, after *cluster.Map, nodes Survey) error {
	repairs := n.Heir != 0 || nodes.Presence(n.ID) != Up || before.FixedShards > shardsThatFit(before, memorySeatsIn(before, nodes))
	if most := shardsThatFit(after, memorySeatsIn(after, nodes)); after.FixedShards > most && !repairs {
		return refuse("without %s, the nodes could serve at most %d shards; lower their number with \"velocity shards\" first", n.Name, most)
	}
	return nil
}

// FewerSeats returns the lower of two nodes' limits, where zero is none.
func FewerSeats(a, b int) int { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// CheckShards refuses a growth to more shards than the nodes can serve.
func CheckShards(m *cluster.Map, count, memorySeats int) error {
	if count <= len(m.Shards) {
		return nil
	}
	return checkFit(m, count, memorySeats)
}

// CheckFounding does so for a new cluster. It also refuses definitions that no change of features could keep.
func CheckFounding(m *cluster.Map, memorySeats int) error {
	if err := CheckDefinitions(m.Features); err != nil {
		return refuse("%v", err)
	}
	return checkFit(m, len(m.Shards), memorySeats)
}

func checkFit(m *cluster.Map, count, memorySeats int) error {
	switch most := shardsThatFit(m, memorySeats); {
	case count <= most:
		return nil
	case count <= shardsThatFit(m, 0):
		return refuse("%d nodes can serve at most %d shards within their --memory; ask for fewer, or add memory or nodes", staying(m), most)
	default:
		return refuse("%d nodes can serve at most %d shards; ask for fewer, or add nodes", staying(m), most)
	}
}

// MostShards returns how many shards the cluster keeps. A node that is only drained is expected back.
func MostShards(m *cluster.Map) int {
	members := 0
	for _, n := range m.Nodes {
		if n.Leaving != cluster.Removing {
			members++
		}
	}
	return cmp.Or(m.FixedShards, cluster.ShardsFor(members, m.Seats()))
}

// Retiring returns the shards that are giving up their keys, or are next to. Those go first that have most seats on removed nodes.
func Retiring(m *cluster.Map) (retiring []cluster.ShardID) {
	defs, removed := m.LatestFeatures(), map[cluster.ShardID]int{}
	var others []cluster.ShardID
	for _, s := range m.Shards {
		if defs.Routing.Retires(s.ID) {
			retiring = append(retiring, s.ID)
			continue
		}
		others = append(others, s.ID)
		for _, node := range s.WantedSeats() {
			if m.Node(node).Leaving == cluster.Removing {
				removed[s.ID]++
			}
		}
	}
	if len(defs.Restoring) > 0 { // which may never end
		return retiring
	}
	slices.SortStableFunc(others, func(a, b cluster.ShardID) int { return cmp.Compare(removed[a], removed[b]) })
	return append(retiring, others[min(MostShards(m), len(others)):]...)
}

// NewShards returns the seats of the shards that the cluster lacks, as far as its nodes can take them.
func NewShards(m *cluster.Map, health Health) (shards [][]cluster.NodeID) {
	lacking := MostShards(m) - len(m.Shards) - len(m.Founding)
	if lacking <= 0 {
		return nil
	}
	nodes, position := candidates(m, health)
	bytes := newShardBytes(m, health)
	for i, n := range nodes {
		if m.FixedShards == 0 && n.Role == placement.Open && !n.HasRoom(bytes) { // a command that fixes the number is checked instead
			nodes[i].Role = placement.Away
		}
	}
	var holders [][]int
	for _, s := range slices.Concat(m.Shards, m.Founding) {
		holders = append(holders, positionsOf(s.WantedSeats(), position))
	}
	for _, added := range placement.Add(nodes, holders, lacking, m.FixedShards == 0) {
		var seats []cluster.NodeID
		for _, node := range added {
			seats = append(seats, m.Nodes[node].ID)
		}
		shards = append(shards, seats)
	}
	return shards
}

// Waits say what has stayed as it is for long enough.
type Waits struct {
	// Members is for the nodes, so that those which join together cause one resharding, and one that joins to replace another none.
	Members bool
	// Founding is for the shards that are being founded.
	Founding bool
}

// Reshard returns the map with the next step toward the right number of shards, or nil.
func Reshard(m *cluster.Map, health Health, waited Waits) *cluster.Map {
	next := m.Next()
	unfounded := func(s cluster.Shard) bool { return servingSeats(health, s.ID, s.Seats) < len(s.Seats) }
	keyless := func(s cluster.Shard) bool { return !m.Ranges().Has(s.ID) } // as after an accepted risk
	switch {
	case len(m.Founding) > 0 && len(m.Shards)+len(m.Founding) > MostShards(m):
		next.Founding = nil
	case slices.ContainsFunc(m.Founding, unfounded):
		if !waited.Founding {
			return nil
		}
		next.Founding = slices.DeleteFunc(next.Founding, unfounded)
	case ReshardingAwaits(m, health) != "":
		return nil
	case len(m.Founding) > 0 || len(m.Shards) > MostShards(m) || m.Resumed != 0 && slices.ContainsFunc(m.Shards, keyless):
		next.BeginResharding(Retiring(m))
	case !waited.Members && m.FixedShards == 0:
		return nil
	default:
		for _, seats := range NewShards(m, health) {
			next.Found(seats)
		}
		if len(next.Founding) == 0 {
			return nil
		}
	}
	return next
}

// ReshardingAwaits says what must happen before keys may begin to move, or returns "".
func ReshardingAwaits(m *cluster.Map, health Health) string {
	down := func(s cluster.Shard) bool {
		return servingSeats(health, s.ID, s.Seats) < cluster.Majority(len(s.Seats))
	}
	switch defs := m.Features; {
	case m.Upcoming != nil || defs.Backfilling || defs.Refilling:
		return "the backfill to end"
	case len(defs.Restoring) > 0:
		return "the restore to end"
	case !m.Founded || Outage(m, health) || slices.ContainsFunc(m.Shards, down):
		return "the nodes that are down to return"
	}
	return ""
}

func servingSeats(health Health, id cluster.ShardID, seats []cluster.NodeID) (serving int) {
	for _, node := range seats {
		if health.Condition(node, id) >= Serving {
			serving++
		}
	}
	return serving
}
