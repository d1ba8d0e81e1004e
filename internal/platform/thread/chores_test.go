package thread

import (
	"testing"
	"time"
)

type countedChore struct{ steps int }

func (c *countedChore) Step() bool {
	c.steps++
	return true
}

func TestAVigilTakesTheChoresInTurnAndPollsAfterEachStep(t *testing.T) {
	var first, second countedChore
	withdraw := OfferChore(&first)
	defer OfferChore(&second)()
	v, polls := Vigil{longest: time.Hour, short: true}, 0
	v.Wait(func() bool {
		polls++
		if polls == 5 {
			withdraw()
		}
		return polls == 8
	}, nil)
	if first.steps != 2 || second.steps != 5 {
		t.Errorf("the chores had %d and %d steps", first.steps, second.steps)
	}
}
