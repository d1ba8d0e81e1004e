package backup

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/must"
)

// leasedRegions returns regions of which the first holds a lease, and the others know of that.
func leasedRegions(t *testing.T, count int) *regions {
	r := newRegions(t, count)
	r.lease = filepath.Join(t.TempDir(), "lease")
	must.Succeed(t, r.active.renew(r.lease))
	r.exchange()
	return r
}

// renew is one step of a backup that follows.
func (s *site) renew(url string) error {
	k := LeaseKeeper{URL: url, Cluster: s.options(s.Cluster).Cluster, Open: objects.Open, Log: slog.New(slog.DiscardHandler)}
	return k.renew(s.t.Context())
}

func (s *site) takesEvents() bool { return s.Map.Coverage.Standby == nil && s.Now() < s.LeaseEnd() }

// A region that is cut off keeps its callers and its own backup, and no promotion can mark that. It may reach the lease or not.
func TestWithALeaseNoRegionThatIsCutOffVouchesForAnEventThatItLacks(t *testing.T) {
	seeds := []uint64{217, 239} // in which two regions have open gaps of different terms of the third
	for seed := range seedCount(t) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := leasedRegions(t, 2+int(seed%2)), rand.New(rand.NewPCG(seed, 9))
			for range 120 {
				for _, s := range r.sites {
					if rng.IntN(3) > 0 {
						must.Succeed(t, s.renew(""))
					}
				}
				i := rng.IntN(len(r.sites))
				switch s, roll := r.sites[i], rng.IntN(15); {
				case roll == 0 && s.Map.Coverage.Standby != nil:
					r.step(fmt.Sprint("force unmarked ", i), func() { r.forceUnmarked(s) })
					r.step("record", r.record)
				case roll == 1:
					r.step(fmt.Sprint("lose backup ", i), s.loseBackup)
				default:
					r.anyStep(rng)
				}
				if r.countTakers() > 1 {
					r.fail("two regions take events")
				}
			}
			if len(r.acked) == 0 {
				t.Error("no event was stored")
			}
		})
	}
}

func (r *regions) countTakers() (count int) {
	for _, s := range r.sites {
		if s.takesEvents() {
			count++
		}
	}
	return count
}

func TestAForcedPromotionWaitsOutTheLeaseWhichThenDemotesItsHolder(t *testing.T) {
	t.Parallel()
	r := leasedRegions(t, 2)
	first, second := r.sites[0], r.sites[1]
	must.Succeed(t, first.renew(""))
	end := first.LeaseEnd()
	r.forceUnmarked(second)
	if second.Map.Coverage.PromotedAt < end+region.ClocksAgree || first.takesEvents() || !second.takesEvents() {
		r.fail("the promotion hasn't waited, or holds no lease")
	}
	if must.Succeed(t, first.renew("")); first.Map.Coverage.Standby == nil {
		r.fail("the lease hasn't demoted its former holder")
	}
}

func TestAPlannedSwitchDoesNotWaitForTheLease(t *testing.T) {
	t.Parallel()
	r := leasedRegions(t, 2)
	for _, next := range []*site{r.sites[1], r.sites[0]} {
		must.Succeed(t, r.active.renew(""))
		r.demote(r.active)
		r.exchange()
		before := next.Ahead
		if r.promote(next, false); !next.takesEvents() || next.Ahead != before {
			r.fail("the switch was refused, or has waited")
		}
	}
}

func TestALeaseThatIsNotMountedIsNeitherRenewedNorTakenUnlessItIsTurnedOff(t *testing.T) {
	t.Parallel()
	r := leasedRegions(t, 2)
	first, second := r.sites[0], r.sites[1]
	must.Succeed(t, os.Rename(r.lease, r.lease+".away"))
	r.wait(time.Minute)
	if err := first.renew(r.lease); err == nil || first.takesEvents() {
		t.Errorf("a renewal gave %v", err)
	}
	promotion := r.promotion(second, true)
	if _, err := promotion.Run(t.Context()); !errors.Is(err, ErrLease) || must.Get(openBackup(t.Context(), first.store)).mark.By != "" {
		t.Errorf("a promotion gave %v, or has left its mark", err)
	}
	for _, s := range r.sites {
		promotion = r.promotion(s, true)
		promotion.Lease = NoLease
		if must.Get(promotion.Run(t.Context())); !s.takesEvents() {
			r.fail("a region still goes by the lease")
		}
	}
}

func TestAClusterTakesNoOtherClustersLease(t *testing.T) {
	other, r := newSite(t), leasedRegions(t, 2)
	if err := other.renew(r.lease); err == nil || other.Map.Coverage.Lease.URL != "" {
		t.Errorf("got %v", err)
	}
}

func TestARegionThatHasGoneBackToAnEarlierTermOfItsOwnGetsNoLease(t *testing.T) {
	t.Parallel()
	r := leasedRegions(t, 2)
	first, second := r.sites[0], r.sites[1]
	goBack := first.Snapshot()
	for _, next := range []*site{second, first} {
		r.demote(r.active)
		r.exchange()
		r.promote(next, false)
	}
	goBack()
	if err := first.renew(""); err == nil || first.takesEvents() {
		t.Errorf("got %v", err)
	}
}

func TestAStandbyOfARegionWhoseLeaseHasEndedVouchesForNothingSince(t *testing.T) {
	t.Parallel()
	r := leasedRegions(t, 3)
	cutOff, promoted, third := r.sites[0], r.sites[1], r.sites[2]
	r.forceUnmarked(promoted)
	r.step("record", r.record)
	r.step("follow the region that is cut off", func() { r.passOn(cutOff, third) })
	if asOf := third.Map.Coverage.Standby.AsOf; asOf != cutOff.LeaseEnd() {
		t.Errorf("it has every event until %d, and the lease ended at %d", asOf, cutOff.LeaseEnd())
	}
}

// lateLease returns two regions that have met. The first has then taken its snapshots, and turned a lease on.
func lateLease(t *testing.T) (r *regions, first, second *site, goBack func()) {
	r, first, second = following(t)
	r.exchange()
	goBack = first.Snapshot()
	r.lease = filepath.Join(t.TempDir(), "lease")
	r.step("turn the lease on", func() { must.Succeed(t, first.renew(r.lease)); first.backUp() })
	return r, first, second, goBack
}

func TestAPromotionTakesALeaseThatOnlyTheBackupNames(t *testing.T) {
	r, first, second, _ := lateLease(t)
	must.Succeed(t, os.Rename(r.lease, r.lease+".away"))
	if _, err := r.promotion(second, true).Run(t.Context()); !errors.Is(err, ErrLease) {
		t.Errorf("while the lease isn't mounted, got %v", err)
	}
	must.Succeed(t, os.Rename(r.lease+".away", r.lease))
	if r.promote(second, true); first.takesEvents() || !second.takesEvents() || second.Map.Coverage.Lease.URL == "" {
		r.fail("the promotion hasn't waited for the lease, or doesn't hold it")
	}
}

func TestALeaseOutlastsAReturnOnSnapshotsUntilItIsTurnedOff(t *testing.T) {
	ways := map[string]func(r *regions, first, second *site){
		"by a backup": func(_ *regions, first, _ *site) { first.backUp() },
		"by a backup, before the map has the break": func(_ *regions, first, _ *site) {
			first.EditMap(func(m *cluster.Map) { m.Coverage.Breaks = nil })
			first.backUp()
		},
		"by a restore of its own backup": func(r *regions, first, _ *site) { r.restore(first, first) },
		"by its standby, if the backup is lost too": func(r *regions, first, second *site) {
			first.loseBackup()
			first.backUp()
			r.restore(second, first)
			second.backUp()
			r.restore(first, second)
		},
	}
	for name, regain := range ways {
		t.Run(name, func(t *testing.T) {
			r, first, second, goBack := lateLease(t)
			r.exchange()
			lease := first.Map.Coverage.Lease.URL
			r.wait(time.Minute)
			goBack()
			if regain(r, first, second); first.Map.Coverage.Lease.URL != lease || second.Map.Coverage.Lease.URL != lease {
				r.fail("a region has lost the lease")
			}
			off := r.promotion(first, true)
			off.Lease = NoLease
			if !must.Get(off.Run(t.Context())).DroppedLease {
				r.fail("the promotion doesn't say that the lease is off")
			}
			for range 2 {
				if r.exchange(); first.Map.Coverage.Lease.URL != "" || second.Map.Coverage.Lease.URL != "" {
					r.fail("the lease has outlasted the operator's word")
				}
			}
		})
	}
}

func TestALeaseThatTheLastReleaseTurnedOffStaysOff(t *testing.T) {
	r, first, second, _ := lateLease(t)
	r.exchange()
	first.EditMap(func(m *cluster.Map) { m.Coverage.Lease = region.Lease{} })
	r.wait(time.Minute)
	first.Snapshot()() // a power cut
	if r.exchange(); first.Map.Coverage.Lease.URL != "" || second.Map.Coverage.Lease.URL != "" {
		r.fail("a region has the lease")
	}
}

func TestAPromotionOnACopyOfTheBackupTakesTheLeaseOnlyIfItIsNamed(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 3)
	source, tests := r.sites[0], r.sites[1:]
	r.lease = filepath.Join(t.TempDir(), "lease")
	must.Succeed(t, source.renew(r.lease))
	source.backUp()
	source.backUp()
	for i, lease := range []string{NoLease, r.lease} {
		copied := source.elsewhere()
		must.Succeed(t, os.CopyFS(copied.dir, os.DirFS(source.dir)))
		r.restore(tests[i], copied)
		promotion := r.promotion(tests[i], true)
		if _, err := promotion.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "may be a copy") {
			t.Errorf("got %v", err)
		}
		promotion.Lease = lease
		must.Get(promotion.Run(t.Context()))
		if must.Succeed(t, source.renew("")); source.takesEvents() != (lease == NoLease) {
			r.fail("the source is in the wrong role with the lease " + lease)
		}
	}
}

// A seat applies a change until that changes nothing.
func TestAForgottenLeaseIsTurnedOffByOneChange(t *testing.T) {
	r, first, second, goBack := lateLease(t)
	r.exchange()
	goBack()
	off := &control.SetLease{}
	must.Get(first.options(first.Cluster).Cluster.Change(t.Context(), first.Map, off))
	if again := must.Get(off.Apply(first.Map, first.Now()+1)); again != nil {
		t.Error("it changes the map again")
	}
	if r.exchange(); first.Map.Coverage.Lease.URL != "" || second.Map.Coverage.Lease.URL != "" {
		r.fail("a region has the lease")
	}
}
