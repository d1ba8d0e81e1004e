package routing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// Released clusters have only EvenShard, so their first table must agree with it on every hash.
func TestAnEvenTableKeepsEveryKeyOnItsShard(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 7, 20, 100, 4095} {
		table := Even(shards)
		for _, r := range table {
			for _, hash := range []uint64{r.From - 1, r.From} {
				if got, want := table.ShardOf(hash), EvenShard(shards, hash); got != want {
					t.Fatalf("of %d shards, %x is on %d, and was on %d", shards, hash, got, want)
				}
			}
		}
	}
}

// spread checks that the shares are even, and that little more has moved than had to.
func spread(t *testing.T, before Table, shards []ShardID) Table {
	t.Helper()
	after := before.Spread(shards)
	even, had, has := 1/float64(len(shards)), before.Shares(), after.Shares()
	if !after.Valid() || len(has) != len(shards) {
		t.Fatalf("%v over %v became %v", before, shards, after)
	}
	var gained, moved float64
	for _, shard := range shards {
		if gained += max(has[shard]-had[shard], 0); math.Abs(has[shard]-even) > 1.001*slack*even {
			t.Fatalf("shard %d has %.3f of an even share", shard, has[shard]/even)
		}
	}
	cuts := (&Routing{Ranges: before, Target: after}).cuts()
	for i, r := range cuts {
		if before.ShardOf(r.From) != after.ShardOf(r.From) {
			moved += cuts.share(i)
		}
	}
	if moved > 1.1*gained+1e-9 {
		t.Fatalf("%.4f of the keys moved, where %.4f would do", moved, gained)
	}
	return after
}

func TestGrowingShardByShardAndBack(t *testing.T) {
	table, shards := Even(1), []ShardID{0}
	for len(shards) < 100 {
		shards = append(shards, ShardID(len(shards)))
		table = spread(t, table, shards)
	}
	t.Logf("100 shards have %d ranges", len(table))
	for ; len(shards) > 0; shards = shards[1:] {
		table = spread(t, table, shards)
	}
	if !slices.Equal(table, Table{{0, 99}}) {
		t.Errorf("one shard has %v", table)
	}
}

func TestATableStopsGrowing(t *testing.T) {
	random, table, shards, next, most := rand.New(rand.NewPCG(1, 1)), Even(1), []ShardID{0}, ShardID(1), 0
	for range 2000 {
		for wanted := 8 + random.IntN(5); len(shards) != wanted; {
			if len(shards) < wanted {
				shards, next = append(shards, next), next+1
			} else {
				gone := random.IntN(len(shards))
				shards = slices.Delete(shards, gone, gone+1)
			}
		}
		table = spread(t, table, shards)
		most = max(most, len(table))
	}
	t.Logf("about ten shards had at most %d ranges", most)
	if most > 1000 {
		t.Error("that is too many")
	}
}

func TestGiversAreCountedForEachTaker(t *testing.T) {
	for _, c := range []struct{ from, to, want int }{{1, 2, 1}, {1, 10, 1}, {10, 1, 9}, {10, 9, 1}, {4, 5, 4}} {
		r := Routing{Step: Sending, Ranges: Even(c.from)}
		var staying []ShardID
		for id := range ShardID(c.to) {
			staying = append(staying, id)
		}
		if r.Target = r.Ranges.Spread(staying); r.GiversPerTaker() != c.want {
			t.Errorf("%+v: %d", c, r.GiversPerTaker())
		}
	}
}

// Release 0.6 passes on no row from before an arrival, and may be given this state.
func TestAReturnIsNoArrival(t *testing.T) {
	r := &Routing{Ranges: Even(2), Target: Even(1), Origins: Even(1)}
	if r.NoteOrigins(); len(r.Returning) == 0 || len(Arrivals{}.With(r, 0, 7)) > 0 {
		t.Errorf("the keys %v return, and the shard notes %v", r.Returning, Arrivals{}.With(r, 0, 7))
	}
}
