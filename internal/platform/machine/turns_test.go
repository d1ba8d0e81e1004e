package machine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// collectsAt follows a collection that is due, at a steady rate of garbage.
func collectsAt(c cycle, turn Turn, most, perSecond int64, due time.Time) (at time.Time, garbage int64) {
	for at = due; ; {
		garbage = c.spare - c.spare/aheadShare + perSecond*at.Sub(due).Milliseconds()/1000
		wait := c.putOff(turn, garbage, most, at)
		if wait == 0 {
			return at, garbage
		}
		at = at.Add(wait + time.Millisecond)
	}
}

func TestReplicasNeverCollectTogetherAndKeepToTheirBound(t *testing.T) {
	const perSecond = 60 << 20
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		c := cycle{spare: 500<<20 + random.Int64N(4<<30), quiet: 64 << 20}
		most, needed := c.spare*(1+random.Int64N(4)), random.IntN(2) == 0
		due := time.Unix(1_800_000_000, random.Int64N(1e10))
		var starts []time.Time
		for number := range 3 {
			at, garbage := collectsAt(c, Turn{Number: number, Of: 3, Needed: needed}, most, perSecond, due)
			if starts = append(starts, at); garbage > most || needed && garbage < most-most/aheadShare || !needed && at.Sub(due) > 5*time.Second {
				t.Fatalf("needed: %v; it waited %v, for %d MiB of %d", needed, at.Sub(due), garbage>>20, most>>20)
			}
		}
		slices.SortFunc(starts, time.Time.Compare)
		least := turnLength - startWithin
		if !needed && most > c.spare {
			least = time.Second
		}
		if gap := min(starts[1].Sub(starts[0]), starts[2].Sub(starts[1])); gap < least {
			t.Fatalf("two collections are %v apart", gap)
		}
	}
}

func TestANodeThatHasRoomToWaitStillKeepsToItsOwnTurns(t *testing.T) {
	c := cycle{spare: 1 << 30}
	for of := 2; of < 12; of++ {
		for number := range of {
			turn := Turn{Number: number, Of: of}
			if at, _ := collectsAt(c, turn, 4<<30, 0, time.Unix(1_800_000_001, 0)); turn.until(at, 0) != 0 {
				t.Errorf("%+v collects in another's turn", turn)
			}
		}
	}
}

func TestACollectionWaitsForNoTurnPastTheBound(t *testing.T) {
	c := cycle{spare: 100 << 20}
	turn := Turn{Number: 99, Of: 100, Needed: true}
	if _, garbage := collectsAt(c, turn, 200<<20, 60<<20, time.Unix(0, 0)); garbage > 220<<20 {
		t.Errorf("it collected at %d MiB", garbage>>20)
	}
}

func TestAQuietProcessCollectsThoughItIsNeeded(t *testing.T) {
	c := cycle{spare: 1 << 30, quiet: 64 << 20}
	if wait := c.putOff(Turn{Needed: true}, 1<<20, 4<<30, time.Unix(0, 0)); wait != 0 {
		t.Errorf("it waits for %v", wait)
	}
}

func TestGoCollectsNothingByItselfWhileTheProcessIsNeeded(t *testing.T) {
	var percents []int
	collected := make(chan struct{})
	c := cycle{began: time.Now().Add(-longestGap), size: func() int64 { return 1<<30 + 700<<20 }, live: 1 << 30, spare: 2 << 30}
	c.turn = func() Turn { return Turn{Needed: len(percents) == 1} }
	c.setPercent = func(percent int) int {
		if percents = append(percents, percent); len(percents) == 3 {
			close(collected)
		}
		return 0
	}
	c.most = func() int64 { return 8 << 30 }
	c.ceiling = c.most
	if c.await(collected); percents[0] != 250 || percents[1] != -1 || percents[2]/10 != 8 { // for 880 MiB
		t.Errorf("it gave Go the percentages %v", percents)
	}
}

func TestACollectionComesBeforeGosOwnOnceTheTablesHaveTakenTheRoom(t *testing.T) {
	const live, garbage = 200 << 20, 300 << 20
	var percents []int
	collected := make(chan struct{})
	c := cycle{began: time.Now().Add(-shortestGap), size: func() int64 { return live + garbage }, live: live, spare: 2 * garbage}
	c.turn = func() Turn { return Turn{Needed: true} }
	c.most = func() int64 { return live + garbage }
	c.ceiling = c.most
	c.setPercent = func(percent int) int {
		if percents = append(percents, percent); len(percents) == 2 {
			close(collected)
		}
		return 0
	}
	watchdog := time.AfterFunc(longestGap/2, func() { panic("it waits for room that has gone") })
	defer watchdog.Stop()
	if c.await(collected); percents[1] < 0 {
		t.Errorf("it gave Go the percentages %v", percents)
	}
}

func TestANeededProcessPutsOffNoCollectionThatWouldGrowItsRoom(t *testing.T) {
	const live, most, perSecond = 30 << 20, 1 << 30, 15 << 20
	began := time.Unix(1_800_000_000, 0)
	for size, wantsPutOff := range map[int64]bool{96 << 20: false, 400 << 20: false, 700 << 20: true} {
		c := cycle{began: began, live: live, spare: size - live, quiet: 48 << 20, room: room{bytes: size, least: 96 << 20, most: most}}
		due := began.Add(time.Duration(c.spare/perSecond) * time.Second)
		at, _ := collectsAt(c, Turn{Of: 3, Needed: true}, most-live, perSecond, due)
		if waited := at.Sub(due); waited > 5*time.Second != wantsPutOff {
			t.Errorf("with %d MiB of room it waited for %v", size>>20, waited)
		}
	}
}
