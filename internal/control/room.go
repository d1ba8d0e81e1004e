package control

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/placement"
	"example.com/velocity/internal/storage/space"
)

// A command whose work would leave some disk nearly full is refused before it begins. Nothing overrides most of these refusals,
// so the estimates are low ones. journal/bugs/0.6-replacement-onto-too-small-a-disk.md compares them with measurements.

// slimPerWhole is how many rows that have only some groups' fields take the room of a whole event.
const slimPerWhole = 2

// A demand is how many more bytes each node's disk must take.
type demand map[cluster.NodeID]int64

// checkRoom refuses a change of the nodes or of the number of shards. It doesn't blame the change for work that was due anyway.
func checkRoom(before, after *cluster.Map, nodes Survey) error {
	due, needed := demandOf(before, nodes), demandOf(after, nodes)
	for id, bytes := range needed {
		if bytes <= due[id] || relieves(after, nodes, id, bytes) {
			delete(needed, id)
		}
	}
	if lack := needed.lack(after, nodes); lack != "" {
		return refuse("%s; add a node or give it a larger disk first", lack)
	}
	return nil
}

// relieves reports that a node is nearly full already, can take some bytes all the same, and then deletes more with retiring shards.
// Any other node must keep its reserve, or it would stop taking writes before it could delete anything.
func relieves(m *cluster.Map, nodes Survey, id cluster.NodeID, bytes int64) bool {
	var freed int64
	for _, shard := range Retiring(m) {
		if slices.Contains(m.Shard(shard).Seats, id) {
			freed += nodes.ShardBytes(shard)
		}
	}
	free, _ := nodes.FreeBytes(id)
	return free < space.Reserve && bytes+space.Floor <= free && bytes < freed
}

// lack describes the first node that would be left with less than its reserve, or returns "".
func (d demand) lack(m *cluster.Map, nodes Survey) string {
	size := func(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
	for _, n := range m.Nodes {
		if free, known := nodes.FreeBytes(n.ID); known && d[n.ID] > 0 && d[n.ID]+space.Reserve > free {
			return fmt.Sprintf("%s would have to take about %s, and a node keeps %s free, but it has only %s",
				n.Name, size(d[n.ID]), size(space.Reserve), size(free))
		}
	}
	return ""
}

// demandOf is for the moves of seats and keys that a map asks for, and that have yet to begin.
func demandOf(m *cluster.Map, nodes Survey) demand {
	var staying []cluster.Shard
	var given int64
	d, retiring := demand{}, Retiring(m)
	for _, s := range m.Shards {
		switch {
		case !slices.Contains(retiring, s.ID):
			staying = append(staying, s)
		case !m.LatestFeatures().Routing.Retires(s.ID):
			given += nodes.ShardBytes(s.ID)
		}
	}
	given = int64(float64(given) * sentOnRetiring(m, nodes.TakenAt()))
	for i, holders := range finalSeats(m, nodes, staying) {
		for _, node := range holders {
			if d[node] += given / int64(len(staying)); !slices.Contains(staying[i].Nodes(), node) {
				d[node] += nodes.ShardBytes(staying[i].ID)
			}
		}
	}
	added := newShardBytes(m, nodes)
	for _, holders := range NewShards(m, placeable{nodes, m}) {
		for _, node := range holders {
			d[node] += added
		}
	}
	return d
}

// newShardBytes returns what each shard that the cluster lacks will be sent.
func newShardBytes(m *cluster.Map, health Health) int64 {
	var all int64
	for _, s := range m.Shards {
		all += health.ShardBytes(s.ID)
	}
	return all / int64(max(MostShards(m), 1)) / slimPerWhole
}

// sentOnRetiring returns the share of a shard that it sends. Keys that return to their origin need only the events since they left.
func sentOnRetiring(m *cluster.Map, now int64) float64 {
	if m.Features.Routing.Origins == nil || m.Features.HasLifetime() {
		return 1
	}
	return shareOfLog(m, now-m.SendingSince)
}

// shareOfLog returns how much of a log, at the least, is younger than some milliseconds.
func shareOfLog(m *cluster.Map, age int64) float64 {
	return min(max(float64(age)/float64(max(m.Features.Retention(), 1)), 0), 1)
}

// finalSeats returns who will hold some shards once the leaving nodes have none. Moves for balance wait for room, and are left out.
func finalSeats(m *cluster.Map, nodes Survey, shards []cluster.Shard) (seats [][]cluster.NodeID) {
	if len(shards) == 0 {
		return nil
	}
	places, position := candidates(m, placeable{nodes, m})
	var holders [][]int
	var bytes []int64
	for _, s := range shards {
		seats, holders = append(seats, slices.Clone(s.WantedSeats())), append(holders, positionsOf(s.WantedSeats(), position))
		bytes = append(bytes, nodes.ShardBytes(s.ID))
	}
	for _, step := range placement.Improve(places, holders, bytes, placement.Freedom{
		Seat:  func(int, int) bool { return true },
		Shard: func(int) bool { return false },

		OverfillHeirs: true, // so that naming too small a one is refused
	}) {
		seats[step.Shard][step.Seat] = m.Nodes[step.To].ID
	}
	return seats
}

// placeable counts a nearly full node as away, like the controller. An heir is exempt, so that naming such a node is refused.
type placeable struct {
	Survey
	m *cluster.Map
}

func (p placeable) Presence(id cluster.NodeID) Presence {
	free, known := p.FreeBytes(id)
	if known && free < space.Reserve && !slices.ContainsFunc(p.m.Nodes, func(n cluster.Node) bool { return n.Heir == id }) {
		return Away
	}
	return p.Survey.Presence(id)
}

// checkRoomToBackfill takes every event to count in the new features. Far fewer may, so consent overrides it.
func checkRoomToBackfill(next *cluster.Map, nodes Survey) error {
	var longest int64
	for _, f := range next.Upcoming.Features {
		if f.AwaitsBackfill() {
			longest = max(longest, f.Group.NeededFor())
		}
	}
	d, share := demand{}, shareOfLog(next, longest)/slimPerWhole
	for _, s := range next.Shards {
		for _, node := range s.WantedSeats() {
			d[node] += int64(float64(nodes.ShardBytes(s.ID)) * share)
		}
	}
	if lack := d.lack(next, nodes); lack != "" {
		return refuse("for the backfill, %s; make room first, or if the new features take few of the events, %s", lack, howToConsent)
	}
	return nil
}
