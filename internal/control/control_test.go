package control

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/testing/needs"
)

func TestNewClustersAreEvenAndInFewSets(t *testing.T) {
	for _, size := range []struct{ nodes, zones, seats int }{
		{3, 0, 3}, {3, 3, 3}, {6, 2, 3}, {12, 4, 3}, {30, 3, 3}, {100, 0, 3}, {300, 3, 3}, {999, 3, 3},
		{1000, 5, 3}, {5, 3, 5}, {30, 3, 5}, {1000, 5, 5},
	} {
		c := newModel(t, 1, size.nodes, size.zones, size.seats)
		c.checkPlacement()
		s := c.spread()
		t.Logf("%+v: %+v", size, s)
		if c.started > 0 || s.most-s.least > 1 || s.peers > 3*size.seats ||
			size.nodes%size.seats == 0 && s.sets != size.nodes/size.seats {
			t.Errorf("%+v: %+v, and %d moves at once", size, s, c.started)
		}
	}
}

func TestByDefaultANodeHasOneSeatOrStandsBy(t *testing.T) {
	for nodes := 3; nodes <= 31; nodes++ {
		for _, zones := range []int{0, 3} {
			c := newModelWithShards(t, 1, nodes, zones, 3, 0)
			c.settle()
			c.checkPlacement()
			if s := c.spread(); s.most != 1 || s.sets != nodes/3 || c.started > 0 {
				t.Errorf("%d nodes in %d zones: %+v after %d moves", nodes, zones, s, c.started)
			}
		}
	}
}

func TestTwentyShardsGrowToThirtyNodes(t *testing.T) {
	c := newModel(t, 1, 3, 3, 3)
	for len(c.m.Nodes) < 30 {
		c.join(3)
		c.settle()
		c.checkPlacement()
		t.Logf("%d nodes: %+v after %d moves", len(c.m.Nodes), c.spread(), c.started)
	}
	if s := c.spread(); s.most != 2 || s.least != 2 || LimitedByShards(c.m) {
		t.Errorf("%+v; limited: %v", s, LimitedByShards(c.m))
	}
	c.join(6)
	if !LimitedByShards(c.m) {
		t.Error("36 nodes aren't limited by 20 shards")
	}
}

func TestDoublingMovesOnlyWhatItMust(t *testing.T) {
	for _, nodes := range []int{3, 150, 501} {
		c := newModel(t, 1, nodes, 3, 3)
		c.join(nodes)
		c.settle()
		c.checkPlacement()
		t.Logf("%d nodes: %+v after %d moves, %d maps and %v", 2*nodes, c.spread(), c.started, int(c.m.Version)-nodes, c.now)
		if needed := 3 * len(c.m.Shards) / 2; c.started > needed*11/10 {
			t.Errorf("doubling %d nodes took %d moves, where %d would do", nodes, c.started, needed)
		}
	}
}

// churn joins, drains, removes and kills nodes, mostly while earlier moves are under way.
func churn(c *model, changes int) {
	for range changes {
		n := c.m.Nodes[c.rng.IntN(len(c.m.Nodes))]
		how := []cluster.Departure{cluster.Staying, cluster.Draining, cluster.Removing}[c.rng.IntN(3)]
		if c.rng.IntN(2) == 0 {
			c.join(1 + c.rng.IntN(3))
		} else if next, _ := Depart(c.m, c, n.Name, how, ""); next != nil {
			c.m = next
		}
		c.down = map[cluster.NodeID]bool{n.ID: c.rng.IntN(4) == 0}
		c.run(time.Duration(1+c.rng.IntN(8)) * time.Second)
	}
	clear(c.down)
	c.settle()
}

func TestAnyChurnEndsInAGoodPlacement(t *testing.T) {
	needs.FullRun(t)
	for seed := range uint64(120) {
		nodes, zones, seats := []int{5, 6, 7, 12, 31}[seed%5], []int{0, 2, 3, 4}[seed%4], []int{3, 3, 5}[seed%3]
		if seed < 2 {
			nodes, zones = 1000, 3
		}
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			for _, c := range []*model{newModel(t, seed, nodes, zones, seats), newModelWithShards(t, seed, nodes, zones, seats, 0)} {
				churn(c, 12)
				c.checkPlacement()
			}
		})
	}
}

func TestPlansAreDeterministic(t *testing.T) {
	a, b := newModel(t, 7, 12, 3, 3), newModel(t, 7, 12, 3, 3)
	churn(a, 20)
	churn(b, 20)
	if !reflect.DeepEqual(a.m, b.m) {
		t.Errorf("one history gave\n%s\nand\n%s", a.m.Encode(), b.m.Encode())
	}
}

func TestAThirdZoneBreaksUpMajorities(t *testing.T) {
	c := newModel(t, 1, 4, 2, 3)
	c.zones = 3
	c.join(2)
	c.settle()
	c.checkPlacement()
}

func TestDeadNodesAreReplacedAfterTheDelay(t *testing.T) {
	c := newModel(t, 1, 300, 3, 3)
	for id := cluster.NodeID(1); id <= 300; id += 10 {
		c.down[id] = true
	}
	c.run(testReplaceAfter)
	if c.started > 0 {
		t.Fatalf("%d moves before the delay was over", c.started)
	}
	c.settle()
	c.checkPlacement()
}

func TestOutagesSetOffNoCopying(t *testing.T) {
	for name, outage := range map[string]struct {
		zones int
		down  func(cluster.Node) bool
	}{
		"a zone":            {4, func(n cluster.Node) bool { return n.Zone == "z1" }},
		"one of many zones": {10, func(n cluster.Node) bool { return n.Zone == "z1" }},
		"a partition":       {0, func(n cluster.Node) bool { return n.ID%4 == 0 }},
	} {
		c := newModel(t, 1, 40, outage.zones, 3)
		var straggler cluster.NodeID
		for _, n := range c.m.Nodes {
			if outage.down(n) {
				c.down[n.ID], straggler = true, n.ID
			}
		}
		c.run(3 * testReplaceAfter)
		c.down = map[cluster.NodeID]bool{straggler: true}
		c.run(testReplaceAfter - time.Second)
		if c.started > 0 {
			t.Errorf("%s: %d moves", name, c.started)
		}
		c.run(time.Minute)
		c.checkPlacement()
	}
}

func TestAMoveToADeadNodeIsAbandoned(t *testing.T) {
	c := newModel(t, 1, 3, 0, 3)
	c.join(1)
	c.step()
	c.down[4] = true
	c.run(goneAfter + time.Second)
	if c.started != maxIncoming || SeatsHeld(c.m)[4] != 0 {
		t.Errorf("%d moves started, and the dead node holds or awaits %d seats", c.started, SeatsHeld(c.m)[4])
	}
}

func TestAMoveToARunningNodeEndsThoughTheNodeIsToLeave(t *testing.T) {
	c := newModel(t, 1, 3, 0, 3)
	c.join(1)
	c.step()
	c.adopt(Depart(c.m, c, "n4", cluster.Draining, ""))
	if next := c.Next(c.now, c.m); SeatsHeld(c.m)[4] == 0 || next != nil && SeatsHeld(next)[4] != SeatsHeld(c.m)[4] {
		t.Error("moves that may have arrived were called off")
	}
	c.settle()
	if held := SeatsHeld(c.m)[4]; held != 0 {
		t.Errorf("the drained node holds %d seats", held)
	}
}

func TestAReportFromBeforeAMoveDoesNotEndIt(t *testing.T) {
	c := newModel(t, 1, 4, 0, 3)
	c.settle()
	s := c.m.Shards[0]
	target := c.m.Nodes[slices.IndexFunc(c.m.Nodes, func(n cluster.Node) bool { return !slices.Contains(s.Seats, n.ID) })].ID
	moving := c.m.Next()
	moving.Shards[0].Move = &cluster.Move{To: target}
	for _, version := range []uint64{c.m.Version, moving.Version} {
		c.Observe(c.now, Report{Node: target, MapVersion: version, Shards: []Holding{{0, Settled, 0}}})
		next := c.Next(c.now, moving)
		if ended := next != nil && next.Shards[0].Seats[0] == target; ended != (version == moving.Version) {
			t.Errorf("a report under map %d ends a move of map %d: %v", version, moving.Version, ended)
		}
	}
}

func TestAReplacementTakesTheOldNodesSeats(t *testing.T) {
	c := newModel(t, 1, 30, 3, 3)
	c.down[3] = true
	c.run(awayAfter)
	c.adopt(Join(c.m, "new", "host:1", c.m.Node(3).Zone))
	c.Observe(c.now, Report{Node: c.m.LastNode})
	c.adopt(Depart(c.m, c, "n3", cluster.Removing, "new"))
	c.settle()
	if s := c.spread(); c.m.Node(3) != nil || s.sets != 10 || c.started != SeatsHeld(c.m)[c.m.LastNode] {
		t.Errorf("%+v after %d moves, and n3 is %v", s, c.started, c.m.Node(3))
	}
}

func TestRefusals(t *testing.T) {
	three, four, pair := newModel(t, 1, 3, 0, 3), newModel(t, 1, 4, 3, 3), newModel(t, 1, 2, 0, 3)
	four.down[2] = true
	four.run(awayAfter)
	refusal := func(_ *cluster.Map, err error) error { return err }
	for complaint, err := range map[string]error{
		"2 nodes would be left":          refusal(Depart(three.m, three, "n1", cluster.Draining, "")),
		"no node named":                  refusal(Depart(three.m, three, "n9", cluster.Removing, "")),
		"one zone would hold a majority": refusal(Depart(four.m, four, "n3", cluster.Removing, "")),
		"no serving majority":            refusal(Depart(four.m, four, "n1", cluster.Removing, "")),
		"n2 must have joined, be up":     refusal(Depart(four.m, four, "n1", cluster.Removing, "n2")),
		"n1 is already a node":           refusal(Join(three.m, "n1", "elsewhere:1", "")),
		"another node has the address":   refusal(Join(three.m, "n4", three.m.Nodes[0].Addr, "")),
		"only with 3 seats":              refusal(Join(pair.m, "n3", "host:1", "")),
	} {
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

func TestIDsAreNeverReused(t *testing.T) {
	c := newModel(t, 1, 4, 0, 3)
	c.adopt(Depart(c.m, c, "n4", cluster.Removing, ""))
	c.settle()
	c.adopt(Join(c.m, "n4", "host:1", ""))
	if c.m.NodeNamed("n4").ID != 5 {
		t.Errorf("the nodes are %+v", c.m.Nodes)
	}
}

func TestAnAddressChangesOnlyIfAnotherNodeAgreesOrNoneCan(t *testing.T) {
	moved := []Address{{1, "10.0.0.9:7400"}}
	own := Report{Node: 1, HasAddrs: true, Moved: moved}
	for name, test := range map[string]struct {
		reports []Report
		changes bool
	}{
		"another agrees":         {[]Report{own, {Node: 2, HasAddrs: true, Moved: moved}}, true},
		"the others have joined": {[]Report{own, {Node: 2}, {Node: 3}}, true},
		"another disagrees":      {[]Report{own, {Node: 2, HasAddrs: true}, {Node: 3}}, false},
		"another has yet to say": {[]Report{own, {Node: 2}}, false},
		"only the others say so": {[]Report{{Node: 1}, {Node: 2, HasAddrs: true, Moved: moved}, {Node: 3, HasAddrs: true, Moved: moved}}, false},
	} {
		m, c := newModel(t, 1, 3, 0, 3).m, NewController(DefaultReplaceAfter)
		for _, report := range test.reports {
			report.MapVersion = m.Version
			c.Observe(time.Second, report)
		}
		if next := c.Next(time.Second, m); (next != nil && next.Node(1).Addr == moved[0].Addr) != test.changes {
			t.Errorf("%s: the next map is %+v", name, next)
		}
	}
}

// A resume would wait for it, and a node that has been removed can't answer.
func TestARemovedNodeStaysInTheMapWhileAShardMayNeedIt(t *testing.T) {
	m, c := newModelWithShards(t, 1, 4, 0, 3, 1).m.Next(), NewController(DefaultReplaceAfter)
	leaving := m.Nodes[slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return SeatsHeld(m)[n.ID] == 0 })].ID
	m.Node(leaving).Leaving = cluster.Removing
	stays := func() bool { return cmp.Or(c.Next(time.Second, m), m).Node(leaving) != nil }
	if !stays() {
		t.Error("it was dropped before anybody had reported")
	}
	for _, relied := range [][]cluster.NodeID{{leaving}, nil} {
		for _, n := range m.Nodes {
			c.Observe(time.Second, Report{Node: n.ID, MapVersion: m.Version, ReliesOn: relied})
		}
		if stays() != (relied != nil) {
			t.Errorf("with shards that rely on %v, it stays: %v", relied, stays())
		}
	}
}

func TestReportsDecode(t *testing.T) {
	sent := Report{300, 7, true, 1 << 40, true, []Address{{2, "10.0.0.1:7400"}}, []cluster.NodeID{4}, []Holding{{0, Serving, 1 << 33}, {cluster.Control, Settled, 1 << 33}}}
	encoded := sent.Append(nil)
	if got, err := DecodeReport(encoded); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := DecodeReport(encoded[:len(encoded)-1]); err == nil {
		t.Error("a cut report decoded")
	}
}

func BenchmarkIdleRound(b *testing.B) {
	for _, nodes := range []int{30, 300, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c := newModel(b, 1, nodes, 3, 3)
			for b.Loop() {
				c.Next(c.now, c.m)
			}
			b.ReportMetric(float64(len(c.m.Encode())), "map-bytes")
		})
	}
}

func TestAWholeRestoreDoesNotMakeUpForOneThatAnEarlierReleaseLeftPartial(t *testing.T) {
	left := missing.Restores{Unrestored: 5}
	for _, before := range []missing.Restores{{}, left} {
		begun := (&Note{Restore: RestoreBegun, Import: 1, Run: 3, Gaps: missing.Gaps{Types: missing.Times{"auth": 9}}}).after(before)
		if ended := (&Note{Restore: RestoreWhole, Import: 1, Run: 3}).after(begun); (ended.Unrestored == 0) != (before.Unrestored == 0) || ended.Restoring != nil {
			t.Errorf("%+v became %+v", before, ended)
		}
	}
}
