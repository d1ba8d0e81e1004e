package rollout

import (
	"testing"
	"time"
)

func TestAGiverIsLevelOnceLittleIsLeftOrItCannotGain(t *testing.T) {
	for _, c := range []struct {
		logged, taken, mostLeft uint64 // entries a second, and at the end
		within                  time.Duration
	}{{0, 1000, 0, time.Minute}, {500, 1000, 1000, 3 * time.Minute}, {2000, 1000, 1 << 20, 3 * time.Minute}} {
		const step = 100 * time.Millisecond
		var p pursuit
		saved, taken := uint64(50_000), uint64(0)
		for now := step; !p.level; now += step {
			taken, saved = min(taken+c.taken/10, p.next(now, taken, saved)), saved+c.logged/10
			if now > c.within {
				t.Fatalf("%+v: it never ends", c)
			}
		}
		if saved-taken > c.mostLeft {
			t.Errorf("%+v: %d entries are left", c, saved-taken)
		}
	}
}
