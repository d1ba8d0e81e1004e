package delivery

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

func TestHowOftenALeaderWithABacklogStartsARound(t *testing.T) {
	const shards, tick, span = 600, 100 * time.Millisecond, 10 * time.Minute
	const rested = int(span / (shards * restPerOffer))
	for name, c := range map[string]struct {
		unconfirmed func(sinceRound time.Duration) bool
		least, most int
	}{
		"while the overload lasts":         {func(time.Duration) bool { return true }, rested, rested},
		"when each round overloads others": {func(since time.Duration) bool { return since < time.Second }, rested, 2 * rested},
		"when the overload is over":        {func(time.Duration) bool { return false }, int((span - calmAfter) / tick), int(span / tick)},
	} {
		var r rest
		var last time.Duration
		rounds, owed := 0, uint64(1)
		for now := tick; now <= span; now += tick {
			if c.unconfirmed(now - last) {
				owed++
			}
			if r.noteOwed(owed, now); r.end(now) {
				rounds, last = rounds+1, now
				for range shards {
					r.noteOffer(now)
				}
			}
		}
		if rounds < c.least || rounds > c.most {
			t.Errorf("%s: %d rounds, want %d to %d", name, rounds, c.least, c.most)
		}
	}
}

// One caller with too short a timeout is no overload, and shouldn't slow the delivery of what an overload has left.
func TestKnownBugATrickleOfUnconfirmedFramesKeepsALargeClustersRests(t *testing.T) {
	const shards, tick, backlog = 600, 100 * time.Millisecond, 20 // rounds
	timeToDeliver := func(framesPerSecond uint64) (now time.Duration) {
		var r rest
		for rounds := 0; rounds < backlog; {
			now += tick
			if r.noteOwed(1+framesPerSecond*uint64(now/time.Second), now); r.end(now) {
				rounds++
				for range shards {
					r.noteOffer(now)
				}
			}
		}
		return now
	}
	var broken error
	if calm, trickle := timeToDeliver(0), timeToDeliver(1); trickle > calm+shards*restPerOffer {
		broken = fmt.Errorf("a backlog takes %v to deliver, and %v with one more unconfirmed frame a second", calm, trickle)
	}
	knownbug.Shows(t, "a trickle of unconfirmed frames keeps the rests", broken)
}
