package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A region that has been replaced goes back to a snapshot of any moment, also one from after its last backup round.
func TestReplacedRegionsMayReturnOnAnySnapshot(t *testing.T) {
	for seed := range uint64(*regionSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := newRegions(t, 2+int(seed%2)), rand.New(rand.NewPCG(seed, 7))
			var snapshots []func()
			for _, s := range r.sites {
				snapshots = append(snapshots, s.Snapshot())
			}
			r.exchange()
			for range 70 {
				i := rng.IntN(len(r.sites))
				s, standby := r.sites[i], r.sites[i].Map.Coverage.Standby
				switch roll := rng.IntN(20); {
				case roll < 2:
					r.step(fmt.Sprint("snapshot ", i), func() { snapshots[i] = s.Snapshot() })
				case roll < 5 && r.active != nil && s != r.active:
					r.step(fmt.Sprint("go back ", i), snapshots[i])
				case roll == 5 && standby != nil && r.mayForce(s):
					r.step(fmt.Sprint("force ", i), func() { r.promote(s, true) })
				default:
					r.anyStep(rng)
				}
			}
			for range 4 {
				r.exchange()
			}
			if echoed := r.exchange(); echoed > 0 {
				r.fail(fmt.Sprint(echoed, " events still travel"))
			}
		})
	}
}
