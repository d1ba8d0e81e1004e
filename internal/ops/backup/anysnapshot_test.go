package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

// returnOnAnySnapshots runs a history in which a region that isn't active goes back to a snapshot of any moment,
// also one from after its last backup round. afterReturn follows each time.
func (r *regions) returnOnAnySnapshots(rng *rand.Rand, steps int, afterReturn func(*site)) {
	var snapshots []func()
	for _, s := range r.sites {
		snapshots = append(snapshots, s.Snapshot())
	}
	r.exchange()
	for range steps {
		i := rng.IntN(len(r.sites))
		s, standby := r.sites[i], r.sites[i].Map.Coverage.Standby
		switch roll := rng.IntN(20); {
		case roll < 2:
			r.step(fmt.Sprint("snapshot ", i), func() { snapshots[i] = s.Snapshot() })
		case roll < 5 && r.active != nil && s != r.active:
			r.step(fmt.Sprint("go back ", i), snapshots[i])
			afterReturn(s)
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
}

func TestReplacedRegionsMayReturnOnAnySnapshot(t *testing.T) {
	for seed := range seedCount(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newRegions(t, 2+int(seed%2)).returnOnAnySnapshots(rand.New(rand.NewPCG(seed, 7)), 70, func(*site) {})
		})
	}
}

// acceptAllLosses forgets the events that the active region lacks.
func (r *regions) acceptAllLosses() {
	has := idsOf(r.active)
	maps.DeleteFunc(r.acked, func(id string, _ int64) bool { return !has[id] })
	r.acceptLoss()
}

// Each region begins at either cluster version. One that returns may finish its upgrade first, and may have lost its backup.
func TestRegionsOfEitherVersionMayReturnWithoutTheirBackups(t *testing.T) {
	for seed := range seedCount(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := newRegions(t, 2+int(seed%2)), rand.New(rand.NewPCG(seed, 8))
			for i, s := range r.sites {
				if rng.IntN(2) == 0 {
					r.step(fmt.Sprint("version 2 on ", i), s.listNoBreaks)
				}
			}
			r.returnOnAnySnapshots(rng, 200, func(s *site) {
				if rng.IntN(2) == 0 { // or else one open gap would excuse all later losses
					r.step("accept the loss", r.acceptAllLosses)
				}
				if rng.IntN(3) == 0 && !s.Map.Coverage.ListsBreaks {
					r.step("and is upgraded", s.finishUpgrade)
				}
				if rng.IntN(3) == 0 {
					r.step("without its backup", s.loseBackup)
				}
				if s.beginsAnew { // any mark has gone too, so only the active region's backup can tell it of the promotion
					r.step("and is told", func() { r.passOn(r.active, s) })
				}
			})
		})
	}
}
