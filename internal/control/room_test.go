package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/testing/must"
)

const (
	shardBytes = 12 << 30
	oneFeature = "fields: {card: key, ip: key}\nfeatures:\n- {name: a, events: [auth], by: [card], window: 30d}\n"
)

// A surveyed cluster has every node up, and shards of shardBytes.
type surveyed struct {
	seats map[cluster.NodeID]int
	room  map[cluster.NodeID]int64 // beyond the reserve; unknown for the other nodes
	at    int64
}

func (surveyed) Presence(cluster.NodeID) Presence                    { return Up }
func (surveyed) Condition(cluster.NodeID, cluster.ShardID) Condition { return Serving }
func (surveyed) Speaks() map[cluster.NodeID]version.Cluster          { return nil }
func (surveyed) ShardBytes(cluster.ShardID) int64                    { return shardBytes }
func (s surveyed) MostSeats(id cluster.NodeID) int                   { return s.seats[id] }
func (s surveyed) TakenAt() int64                                    { return s.at }

func (s surveyed) FreeBytes(id cluster.NodeID) (int64, bool) {
	room, known := s.room[id]
	return space.Reserve + room, known
}

// refusalOf returns the error of a change that has seen the survey.
func (s surveyed) refusalOf(c Change, m *cluster.Map) error {
	c.(Surveyor).See(m, s)
	_, err := c.Apply(m, s.at)
	return err
}

// mapOf has its shards on the first nodes, and some more nodes that have joined.
func mapOf(founders, joiners, fixedShards int) *cluster.Map {
	var nodes []cluster.Node
	for id := range cluster.NodeID(founders) {
		nodes = append(nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	m := must.Get(cluster.NewMap("c", "", nodes, 3, fixedShards, must.Get(featurefile.Parse("f.yaml", []byte(oneFeature)))))
	for i := founders + 1; i <= founders+joiners; i++ {
		m = must.Get(Join(m, fmt.Sprint("n", i), fmt.Sprint(i, ":1"), ""))
	}
	return m
}

func TestACommandIsRefusedIfItsWorkWouldFillADisk(t *testing.T) {
	adding := func(window string) Change {
		return &ApplyFeatures{File: []byte(oneFeature + "- {name: b, events: [auth], by: [ip], window: " + window + "}")}
	}
	twoShards := mapOf(6, 0, 0)
	stayer := twoShards.Shards[0].Seats[0]
	for name, c := range map[string]struct {
		m      *cluster.Map
		change Change
		node   cluster.NodeID
		needs  int64
	}{
		"a drain":            {mapOf(3, 1, 0), &SetDeparture{Name: "n1", How: cluster.Draining}, 4, shardBytes},
		"a removal":          {mapOf(3, 1, 0), &SetDeparture{Name: "n1", How: cluster.Removing}, 4, shardBytes},
		"a replacement":      {mapOf(3, 1, 4), &SetDeparture{Name: "n1", How: cluster.Removing, Heir: "n4"}, 4, 4 * shardBytes},
		"a shard's removal":  {twoShards, &SetDeparture{Name: twoShards.Node(twoShards.Shards[1].Seats[0]).Name, How: cluster.Removing}, stayer, shardBytes},
		"fewer shards":       {mapOf(3, 0, 3), &SetShards{Count: 1}, 2, 2 * shardBytes},
		"more shards":        {mapOf(3, 0, 1), &SetShards{Count: 3}, 2, shardBytes / 3},
		"a longest backfill": {mapOf(3, 0, 2), adding("30d"), 2, shardBytes},
	} {
		if err := (surveyed{room: map[cluster.NodeID]int64{c.node: c.needs}}).refusalOf(c.change, c.m); err != nil {
			t.Errorf("%s that just fits gives %v", name, err)
		}
		err := surveyed{room: map[cluster.NodeID]int64{c.node: c.needs - 1}}.refusalOf(c.change, c.m)
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), fmt.Sprintf("n%d would have to take", c.node)) {
			t.Errorf("%s that lacks a byte gives %v", name, err)
		}
	}
}

func TestACommandThatAddsNothingToAFullDiskPasses(t *testing.T) {
	drain := func() Change { return &SetDeparture{Name: "n1", How: cluster.Draining} }
	draining := must.Get(Depart(mapOf(3, 1, 0), surveyed{}, "n1", cluster.Draining, ""))
	moving := draining.Next()
	moving.Shards[0].Move = &cluster.Move{Seat: 0, To: 4}
	for name, c := range map[string]struct {
		m      *cluster.Map
		change Change
		full   cluster.NodeID
	}{
		"its own drain":                 {mapOf(3, 1, 0), drain(), 1},
		"a peer's drain":                {mapOf(3, 1, 0), drain(), 2},
		"a drain to another node":       {mapOf(3, 2, 0), drain(), 4},
		"a drain that is sent again":    {draining, drain(), 4},
		"the removal of a drained node": {moving, &SetDeparture{Name: "n1", How: cluster.Removing}, 4},
		"calling a drain off":           {moving, &SetDeparture{Name: "n1"}, 4},
		"fixing the number of shards":   {mapOf(3, 0, 0), &SetShards{Count: 1}, 1},
		"a new field":                   {mapOf(3, 0, 0), &ApplyFeatures{File: []byte(strings.Replace(oneFeature, "ip:", "ip: key, shop:", 1))}, 1},
		"a backfill that has its --yes": {mapOf(3, 0, 0), &ApplyFeatures{File: []byte(oneFeature + "- {name: b, events: [auth], by: [ip], window: 1d}"), Consent: true}, 1},
	} {
		if err := (surveyed{room: map[cluster.NodeID]int64{c.full: -1}}).refusalOf(c.change, c.m); err != nil {
			t.Errorf("%s gives %v", name, err)
		}
	}
	replacement := &SetDeparture{Name: "n1", How: cluster.Removing, Heir: "n4"}
	if err := (surveyed{room: map[cluster.NodeID]int64{4: -1}}).refusalOf(replacement, mapOf(3, 2, 0)); !errors.Is(err, ErrRefused) {
		t.Errorf("a replacement by a full node gives %v", err)
	}
}

func TestUndoingAGrowthNeedsRoomOnlyForTheEventsSince(t *testing.T) {
	m := mapOf(3, 0, 2)
	m.Features.Routing.Origins = mapOf(3, 0, 1).Ranges()
	for at, want := range map[int64]error{m.Features.Retention() / 4: nil, m.Features.Retention() / 2: ErrRefused} {
		if err := (surveyed{room: map[cluster.NodeID]int64{1: shardBytes / 3}, at: at}).refusalOf(&SetShards{Count: 1}, m); !errors.Is(err, want) {
			t.Errorf("after %d ms, got %v", at, err)
		}
	}
}

func TestNoSeatMovesToADiskWithoutRoomForIt(t *testing.T) {
	for seed := range uint64(20) {
		c := newModel(t, seed, 6, 0, 3)
		c.join(2)
		c.disks = map[cluster.NodeID]int{7: 0, 8: 3}
		if c.settle(); SeatsHeld(c.m)[8] < 3 {
			t.Errorf("a node with room for three shards is given %d", SeatsHeld(c.m)[8])
		}
		c.down[1] = true
		c.run(2 * testReplaceAfter)
		if c.settle(); SeatsHeld(c.m)[1] > 0 {
			t.Errorf("a dead node keeps %d seats, though others have room", SeatsHeld(c.m)[1])
		}
		churn(c, 12)
	}
}

func TestADeadNodeIsReplacedOnceAnotherHasRoom(t *testing.T) {
	c := newModelWithShards(t, 1, 4, 0, 3, 0)
	dead := c.m.Shards[0].Seats[0]
	c.disks, c.down[dead] = map[cluster.NodeID]int{4: 0}, true
	c.run(2 * testReplaceAfter)
	c.disks[4] = 1
	if c.settle(); slices.Contains(c.m.Shards[0].Seats, dead) {
		t.Error("the dead node keeps its seat")
	}
}

func TestNoShardIsAddedOnDisksWithoutRoomForIt(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 0, 3, 0)
	c.join(3)
	for room, shards := range []int{1, 2} {
		c.disks = map[cluster.NodeID]int{6: room}
		c.run(2 * GrowAfter)
		if c.settle(); len(c.m.Shards) != shards {
			t.Errorf("with room for %d more shards, the cluster has %d", room, len(c.m.Shards))
		}
	}
}

func TestSeatsThatDoNotFitOnAnHeirGoToANodeWithRoom(t *testing.T) {
	for room := range 4 {
		c := newModelWithShards(t, 1, 3, 0, 3, 3)
		c.down[1] = true
		c.join(2)
		c.disks = map[cluster.NodeID]int{4: room}
		c.m = must.Get(Depart(c.m, surveyed{}, c.m.Node(1).Name, cluster.Removing, c.m.Node(4).Name))
		c.run(2 * testReplaceAfter)
		if held := SeatsHeld(c.m); held[1] > 0 || room > 0 && held[4] == 0 {
			t.Errorf("if the heir has room for %d shards, the nodes hold %v", room, held)
		}
	}
}

func TestANodeInItsReserveDoesNotHoldUpARetirementThatFreesIt(t *testing.T) {
	m := mapOf(3, 0, 2)
	m.Features.Routing.Origins = mapOf(3, 0, 1).Ranges()
	at := m.Features.Retention() / 1000 // so each node is sent about 12 MiB
	for free, want := range map[int64]error{
		space.Reserve - 1:    nil,
		space.Floor + 13<<20: nil,
		space.Floor + 11<<20: ErrRefused,
		space.Reserve:        ErrRefused, // it would stop taking writes
	} {
		nodes := surveyed{room: map[cluster.NodeID]int64{1: free - space.Reserve}, at: at}
		if err := nodes.refusalOf(&SetShards{Count: 1}, m); !errors.Is(err, want) {
			t.Errorf("with %d bytes free, got %v", free, err)
		}
	}
}
