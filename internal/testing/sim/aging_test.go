package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/inspect"
)

// rotate adds as many shards as there are, and retires the old ones.
func (g *guestHouse) rotate() {
	var old []cluster.ShardID
	for _, s := range g.newestMap().Shards {
		old = append(old, s.ID)
	}
	g.tour(2 * len(old))
	g.operator.changeMap(func(next *cluster.Map) {
		next.FixedShards = len(old)
		next.BeginResharding(old)
	})
	g.mustAwait("the retirement", func() bool { return g.newestMap().Shard(old[0]) == nil && g.resharded() })
	g.awaitHealth("after a rotation")
	g.layout = g.newestMap() // which new callers start from
}

// paymentsLeft counts the whole rows of some, on all replicas.
func (g *guestHouse) paymentsLeft(prefix string) (left int) {
	for _, s := range g.newestMap().Shards {
		for _, m := range g.machines {
			g.inspect(m.node.Replica(s.ID), func(v inspect.View) error {
				return v.Rows(func(row *event.Row) error {
					if strings.HasPrefix(string(row.Event.ID()), prefix) {
						left++
					}
					return nil
				})
			})
		}
	}
	return left
}

func (g *guestHouse) payMany(prefix string) {
	for n := range payments {
		g.pay(fmt.Sprint(prefix, n), 1, 0)
	}
}

// The logs keep 22 days.
func TestAnEventExpiresByItsArrivalWhateverHasMovedIt(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*guestHouse){"a rotation": (*guestHouse).rotate, "new disks": (*guestHouse).replaceAll} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := guestHouseWith(t, Options{Seed: 1, LogFile: 1 << 20}, longCards()) // so that a new disk gets the entries, and no files
			g.payMany("old")
			g.pass(aDay)
			g.pass(14 * aDay)
			g.payMany("new")
			g.pass(aDay)
			move(g)
			g.pass(aDay)
			if g.pass(4 * aDay); g.paymentsLeft("old") < 3*payments {
				t.Errorf("only %d rows are left on day 21", g.paymentsLeft("old"))
			}
			g.pass(5 * aDay)
			if old, recent := g.paymentsLeft("old"), g.paymentsLeft("new"); old > 0 || recent < 3*payments {
				t.Errorf("on day 26, there are %d rows of the first day, and %d of day 15", old, recent)
			}
		})
	}
}

// No shard that is left has let an entry go, so only the pruning of its rows tells that a longer window lacks them.
func TestAFeatureWaitsForTheEventsThatOutlivedTheRetentionAfterAMove(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.payMany("old")
	g.pass(aDay)
	g.pass(15 * aDay)
	g.rotate()
	moved := g.Wall() // a backup that has been paused since may lack events that were loaded just before, whenever they arrived
	g.pass(aDay)
	g.pass(9 * aDay)
	if left := g.paymentsLeft("old"); left > 0 {
		t.Fatalf("%d rows are left", left)
	}
	for _, s := range g.newestMap().Shards {
		g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) error {
			end, err := v.Tail(t.Context(), inspect.TailQuery{Bytes: 1 << 20}, func([]byte) error { return nil })
			if !end.Expired || end.OutlivedBefore < moved || end.First != 1 {
				t.Errorf("a backup of shard %d is told %+v", s.ID, end)
			}
			return err
		})
	}
	g.lengthenSpend()
	if got := g.traffic.exchange(g.payment(0), event.Head{})[spend]; got.Status == answer.OK {
		t.Errorf("a window of 40 days reads %+v", got)
	}
}

func (g *guestHouse) lengthenSpend() {
	name := g.layout.Features.Features[spend].Name
	g.operator.applyFeatures(g.operator.edited(func(f *feature.Feature) {
		if f.Name == name {
			f.Window = 40 * feature.Day
		}
	}))
	g.mustAwait("the backfill", func() bool { return g.newestMap().Features.Backfilling })
	g.mustAwait("its end", g.resharded)
	g.Run(3 * time.Second)
}

// The retiring shards are too quiet to have closed a file, so nothing has expired there.
func TestARetiringShardPassesOnNoEventThatHasOutlivedTheRetention(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.payMany("old")
	g.pass(30 * aDay)
	if left := g.paymentsLeft("old"); left == 0 {
		t.Fatal("the payments have expired already")
	}
	g.rotate()
	if left := g.paymentsLeft("old"); left > 0 || g.newestMap().Features.LogFrom == 0 {
		t.Errorf("%d rows are left, and the logs are said to be whole from %d", left, g.newestMap().Features.LogFrom)
	}
}

// A winner that is dropped by its arrival may leave its loser behind, and a backup may have yet to read an event that was loaded.
func TestAShardThatRetiresPassesOnEveryEventOfALifetime(t *testing.T) {
	t.Parallel()
	g := guestHouseOf(t, 1, lifetimesOnly(false))
	for n := range int64(payments) {
		g.pay(fmt.Sprint("payment ", n), 100+n, 0)
	}
	for range 4 {
		g.wait(20 * time.Hour) // too short for any row to be carried
		g.rotate()
	}
	if left := g.paymentsLeft("payment"); left < 3*payments {
		t.Errorf("only %d whole rows are left", left)
	}
	for range 5 {
		g.wait(30 * time.Hour)
	}
	want := []answer.Value{{Status: answer.OK, Value: 199}, {Status: answer.OK, Value: 100}}
	if got := g.traffic.exchange(g.payment(0), event.Head{}); !slices.Equal(got[:2], want) {
		t.Errorf("got %+v", got)
	}
	g.expectExtremes("after the rotations", g.Wall()-8*feature.Day, 16, want...)
}

func TestABackfillsRowsGoWithTheirEvents(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.tour(1)
	g.layout = g.newestMap() // which new callers start from
	g.payMany("old")
	paid := g.Wall()
	g.pass(aDay)
	g.pass(14 * aDay)
	homes, guests := g.rowsBefore(paid)
	g.operator.applyFeatures(g.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	g.mustAwait("the backfill", func() bool { return g.newestMap().Features.Backfilling })
	g.mustAwait("its end", g.resharded)
	if _, filled := g.rowsBefore(paid); homes < payments || filled < guests+payments {
		t.Fatalf("there are %d homes, and the other rows went from %d to %d", homes, guests, filled)
	}
	g.pass(aDay)
	g.pass(10 * aDay)
	if homes, guests := g.rowsBefore(paid); homes+guests > 0 {
		t.Errorf("on day 26, there are %d homes of the first day, and %d other rows", homes, guests)
	}
}
