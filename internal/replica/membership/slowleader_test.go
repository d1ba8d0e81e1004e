package membership

import (
	"testing"
	"time"

	"example.com/velocity/internal/replica/core"
)

func TestTriesGrowRareWhileTroubleLastsAndBeginAfreshAfterIt(t *testing.T) {
	var spells trouble
	now := time.Hour
	tries := func(troubled bool, length time.Duration) (count int) {
		for end := now + length; now < end; now += core.TickEvery {
			if spells.note(troubled, false, now); spells.callsForTry(now) {
				spells.noteTry(now)
				count++
			}
		}
		return count
	}
	for range 2 {
		first, minute, hour := tries(true, core.TickEvery), tries(true, time.Minute), tries(true, time.Hour)
		if calm := tries(false, 2*calmFor); first != 1 || minute > 5 || hour < 10 || hour > 20 || calm != 0 {
			t.Errorf("%d tries at once, %d in a minute, %d in an hour, and %d in the calm", first, minute, hour, calm)
		}
	}
}
