package control

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
)

// rollOut stands in for the shards, which end a step of a resharding each second.
func (c *model) rollOut() (busy bool) {
	next := c.m.Next()
	switch {
	case next.Upcoming != nil:
		next.Features, next.Upcoming = next.Upcoming, nil
	case next.Features.Backfilling:
		next.EndBackfill(0, 0)
		if !next.Upcoming.Resharding() {
			c.reshardings++
		}
	default:
		return false
	}
	c.m = next
	return true
}

func (c *model) expectShards(shards, reshardings, moves int) {
	c.tb.Helper()
	c.run(2 * GrowAfter)
	c.settle()
	if len(c.m.Shards) != shards || len(c.m.Ranges().Shares()) != shards || c.reshardings != reshardings || c.started != moves {
		c.tb.Fatalf("there are %d shards after %d reshardings and %d moves of seats", len(c.m.Shards), c.reshardings, c.started)
	}
}

func (c *model) leave(how cluster.Departure, heir string, numbers ...int) {
	c.tb.Helper()
	for _, number := range numbers {
		c.adopt(Depart(c.m, c, fmt.Sprint("n", number), how, heir))
		c.step()
	}
}

func TestThreeNodesGrowToThreeHundredAndBack(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 3, 3, 0)
	for range 297 {
		c.join(1)
		c.step()
	}
	c.expectShards(100, 1, 0)
	if s := c.spread(); s != (spread{least: 1, most: 1, sets: 100, peers: 2, inOneZone: 1}) {
		t.Errorf("%+v", s)
	}
	for number := 300; number > 3; number-- {
		c.adopt(Depart(c.m, c, fmt.Sprint("n", number), cluster.Removing, ""))
	}
	c.expectShards(1, 2, 0)
	if len(c.m.Nodes) != 3 {
		t.Errorf("%d nodes are left", len(c.m.Nodes))
	}
}

func TestANodeThatReplacesAnotherAddsNoShard(t *testing.T) {
	c := newModelWithShards(t, 1, 5, 0, 3, 0)
	c.join(1)
	c.run(GrowAfter / 2)
	c.leave(cluster.Removing, "n6", 2)
	c.expectShards(1, 0, 2) // of its data seat and its control seat
}

func TestNodesThatCannotFormAShardStandBy(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 3, 3, 0)
	for i := range 3 {
		c.adopt(Join(c.m, fmt.Sprint("extra", i), fmt.Sprint("extra:", i), "z0"))
	}
	c.expectShards(1, 0, 0)
}

func TestADrainRetiresNoShard(t *testing.T) {
	c := newModelWithShards(t, 1, 6, 3, 3, 0)
	c.leave(cluster.Draining, "", 6)
	c.expectShards(2, 0, 1)
}

func TestADeadNodeOfARetiringShardIsReplacedFirst(t *testing.T) {
	c := newModelWithShards(t, 1, 6, 3, 3, 0)
	c.down[6] = true
	c.run(10 * time.Second)
	c.leave(cluster.Removing, "", 6)
	c.expectShards(1, 1, 1)
}

func TestAShardThatCannotBeFoundedIsGivenUpWithItsID(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 0, 3, 0)
	for c.join(4); len(c.m.Founding) == 0; {
		c.step()
	}
	c.down[c.m.Founding[0].Seats[0]] = true
	c.expectShards(2, 1, 0)
	if id := c.m.Shards[1].ID; id != 2 {
		t.Errorf("the new shard is number %d", id)
	}
}

func TestReshardingsAndChangesOfFeaturesTakeTurns(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 0, 3, 0)
	for c.m = FixShards(c.m, 2); !c.m.Features.Resharding(); {
		c.step()
	}
	if _, err := ChangeFeatures(c.m, featurefile.Reference()); !errors.Is(err, ErrRefused) {
		t.Errorf("a change of features gave %v", err)
	}
	c.expectShards(2, 1, 0)
	c.m = FixShards(c.m, 1)
	c.m.Features = c.m.Features.Fencing()
	if Reshard(c.m, c, Waits{true, true}) != nil {
		t.Error("keys move during a backfill")
	}
}

func TestRemovingOnwardIsOneChange(t *testing.T) {
	c := newModelWithShards(t, 1, 12, 3, 3, 0)
	c.settle()
	for name, complaint := range map[string]string{"n2": "would be left", "n": "doesn't end in a number"} {
		if _, err := RemoveOnward(c.m, c, name); !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("from %s on: %v", name, err)
		}
	}
	for _, name := range []string{"n13", "other1"} {
		if next, err := RemoveOnward(c.m, c, name); next != nil || err != nil {
			t.Errorf("from %s on: %v, %v", name, next, err)
		}
	}
	next, err := RemoveOnward(c.m, c, "n7")
	if err != nil || next.Version != c.m.Version+1 || staying(next) != 6 || len(Retiring(next)) != 2 {
		t.Fatalf("%v, %v", next, err)
	}
}
