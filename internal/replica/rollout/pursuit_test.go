package rollout

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// A chase is a pursuit from 50,000 entries behind.
type chase struct {
	logged, taken, mostLeft uint64 // entries a second, and at the end
	within                  time.Duration
}

func (c chase) run() error {
	const step = 100 * time.Millisecond
	var p pursuit
	saved, taken := uint64(50_000), uint64(0)
	for now := step; !p.level; now += step {
		taken, saved = min(taken+c.taken/10, p.next(now, taken, saved)), saved+c.logged/10
		if now > c.within {
			return fmt.Errorf("%+v: it doesn't end in time", c)
		}
	}
	if saved-taken > c.mostLeft {
		return fmt.Errorf("%+v: %d entries are left", c, saved-taken)
	}
	return nil
}

func TestAGiverIsLevelOnceLittleIsLeftOrItCannotGain(t *testing.T) {
	for _, c := range []chase{{0, 1000, 0, time.Minute}, {500, 1000, 1000, 3 * time.Minute}, {2000, 1000, 1 << 20, 3 * time.Minute}} {
		must.Succeed(t, c.run())
	}
}

func TestAGiverThatFallsFarBehindDoesNotFinishItsRound(t *testing.T) {
	must.Succeed(t, chase{6000, 1000, 1 << 20, 65 * time.Second}.run())
}
