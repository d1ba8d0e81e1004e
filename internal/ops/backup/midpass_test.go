package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// restoreThrough runs a restore, and has something happen before one of its requests. The restore may fail.
func restoreThrough(into, from *site, request int, happen func()) {
	client, once := into.Client, sync.OnceFunc(happen)
	var sent atomic.Int64
	client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if sent.Add(1) >= int64(request) {
			once()
		}
		return into.Client.Call(ctx, addr, method, path, body)
	}
	restore := Restore{Options: from.options(into.Cluster), Hasher: into.Hasher}
	restore.Cluster = transfer.NewSender(client, into.Map, into.Map.Fingerprint, time.Second)
	_, _, _ = restore.Run(into.t.Context()) // the next run must end it
	once()
}

// All of a standby goes back, or only its shards. The map may hear of the break before the pass ends, or afterwards.
func TestAStandbyMayGoBackInTheMiddleOfAPass(t *testing.T) {
	for seed := range seedCount(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := newRegions(t, 2), rand.New(rand.NewPCG(seed, 10))
			source, standby := r.sites[0], r.sites[1]
			follow := func() {
				for range rng.IntN(8) {
					r.step("follow", func() { r.record(); r.passOn(source, standby) })
				}
			}
			r.exchange()
			for range 4 {
				follow()
				goBack, what := standby.Snapshot(), "all"
				if standby.KeepsBreaks = rng.IntN(2) == 0; rng.IntN(2) == 0 {
					goBack, what = standby.SnapshotOfShards(), "its shards"
				}
				follow()
				request := 1 + rng.IntN(6)
				r.step(fmt.Sprint(what, " back before request ", request), func() {
					r.record()
					source.backUp()
					restoreThrough(standby, source, request, goBack)
				})
				r.step("report", standby.ReportBreaks)
			}
			r.step("switch", func() { r.demote(source); r.passOn(source, standby); r.promote(standby, false) })
			if r.active != standby {
				r.fail("the switch was refused")
			}
		})
	}
}

func TestAStandbyLoadsLittleAgainAfterAPowerCut(t *testing.T) {
	r, source, standby := following(t)
	for range 40 {
		r.step("follow", func() { r.record(); r.passOn(source, standby) })
	}
	r.cutPower(standby)
	if events := r.restore(standby, source); events > 6 { // which is half a minute's
		t.Errorf("it has loaded %d events again", events)
	}
}

func TestABackupFlagsALostRoundWhileItWaitsForAnotherShard(t *testing.T) {
	for name, command := range map[string]func(context.Context, *site){
		"backup":  func(ctx context.Context, s *site) { _, _ = s.writer().CatchUp(ctx) },
		"restore": func(ctx context.Context, s *site) { _, _, _ = (&Restore{Options: s.options(s.Cluster)}).Run(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := goneBack(t, func(*site) {})
			s.IsDown = func(shard cluster.ShardID) bool { return shard == 0 }
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { command(ctx, s) })
			defer func() { stop(); running.Wait() }()
			devtest.Eventually(t, func() error {
				view, err := s.options(s.Cluster).Cluster.View(t.Context())
				if err == nil && view.Map.Coverage.GapsEnd() == 0 {
					return fmt.Errorf("the cluster has %+v", view.Map.Coverage)
				}
				return err
			})
		})
	}
}

// withHole returns a standby that went back in a pass at cluster version 2, and has been upgraded since.
func withHole(t *testing.T) (r *regions, source, standby *site) {
	r, source, standby = following(t)
	standby.listNoBreaks()
	goBack := standby.Snapshot()
	r.step("follow", func() { r.record(); r.passOn(source, standby) })
	claimed := standby.Map
	goBack()
	standby.Map = claimed // as the late request left it
	r.wait(time.Minute)
	standby.finishUpgrade()
	r.wait(time.Hour)
	if len(idsOf(standby)) == len(r.acked) {
		t.Fatal("it has no hole")
	}
	return r, source, standby
}

func TestAStandbyThatHasRunAtClusterVersion2LoadsItsBackupAgainOnce(t *testing.T) {
	r, source, standby := withHole(t)
	r.step("restore", func() { r.passOn(source, standby) })
	if events := r.restore(standby, source); events != 0 {
		t.Errorf("it has loaded %d events a third time", events)
	}
	r.step("switch", func() { r.demote(source); r.passOn(source, standby); r.promote(standby, false) })
	if r.active != standby || standby.Map.Coverage.HasUntil(0) != region.Whole {
		r.fail("the switch was refused, or has left a gap")
	}
}

func TestAStandbyThatHasYetToLoadItsBackupAgainIsFlaggedIfItIsPromoted(t *testing.T) {
	r, _, standby := withHole(t)
	r.step("force", func() { r.promote(standby, true) })
}

// promotedWithHole makes a planned switch to such a standby as release 0.6 did, which loaded nothing again.
func promotedWithHole(t *testing.T) (r *regions, former, promoted *site) {
	r, former, promoted = withHole(t)
	r.demote(former)
	former.backUp()
	must.Get(promoted.options(promoted.Cluster).Cluster.Change(t.Context(), promoted.Map, &control.Promote{Claimed: true}))
	r.active = promoted
	return r, former, promoted
}

func TestARegionThatWasPromotedWithAHoleFillsItFromTheOthersBackup(t *testing.T) {
	r, former, promoted := promotedWithHole(t)
	r.step("restore", func() { r.restore(promoted, former) })
}

// vouchesForAHole returns an error if a cluster lacks events, and has no gap.
func (r *regions) vouchesForAHole(s *site) error {
	if has := len(idsOf(s)); has < len(r.acked) && s.Map.Coverage.HasUntil(0) == region.Whole {
		return fmt.Errorf("it is ok with %d events of %d", has, len(r.acked))
	}
	return nil
}

func TestARegionThatMayHaveBeenPromotedWithAHoleIsFlaggedWhenItsUpgradeIsFinished(t *testing.T) {
	for _, restores := range []bool{false, true} {
		t.Run(fmt.Sprint("restores ", restores), func(t *testing.T) {
			r, former, promoted := promotedWithHole(t)
			if promoted.Map.Active = version.Third; restores {
				r.restore(promoted, former)
			}
			foreseen := control.FlaggedByFinish(promoted.Map, r.now())
			r.finishUpgradeOf(promoted)
			for _, f := range promoted.Map.Features.Features {
				if slices.Contains(foreseen, f.Name) == f.Whole(r.now()) && f.Window != feature.Hour {
					t.Errorf("the finish was to flag %v, and %s is whole from %d", foreseen, f.Name, f.WholeFrom)
				}
				hasHole := !restores && f.WindowStart(r.now()) < promoted.Map.Coverage.UpgradedAt
				if f.Whole(r.now()) == hasHole && f.Window != feature.Hour { // which ends just about then
					t.Errorf("that %s may have a hole is %t, and it is whole from %d", f.Name, hasHole, f.WholeFrom)
				}
			}
		})
	}
}

func TestARestoreThatHasNotEndedHidesNoHoleFromTheFinish(t *testing.T) {
	for _, hasLoadedSome := range []bool{false, true} {
		t.Run(fmt.Sprint("has loaded some ", hasLoadedSome), func(t *testing.T) {
			r, _, promoted := promotedWithHole(t)
			promoted.Map.Active = version.Third
			promoted.EditMap(func(m *cluster.Map) { // as a restore leaves it that is refused, killed or still running
				m.Coverage = m.Coverage.Clone()
				m.Coverage.GoBack(m.ID, m.Coverage.AfterUpgrade())
				if p := &m.Coverage.Positions; hasLoadedSome {
					p.Advance(p.Incarnation, region.Position{Backup: p.Backups[0].Backup, Through: 1})
				}
			})
			foreseen := control.FlaggedByFinish(promoted.Map, r.now())
			r.finishUpgradeOf(promoted)
			if len(foreseen) == 0 || promoted.Map.Features.Feature(foreseen[0]).Whole(r.now()) {
				t.Errorf("the finish was to flag %v, and leaves the hole unflagged", foreseen)
			}
		})
	}
}

func TestKnownBugARegionThatWasPromotedWithAHoleIsOKUntilItsUpgradeIsFinished(t *testing.T) {
	r, _, promoted := promotedWithHole(t)
	promoted.backUp()
	knownbug.Shows(t, "a region that release 0.6 promoted with a hole is ok", r.vouchesForAHole(promoted), "ok with 1 events of 2")
}

func TestAThirdRegionFillsTheHoleOfTheStandbyThatFilledIt(t *testing.T) {
	for _, release := range []string{"0.6", "0.7"} {
		t.Run("filled by "+release, func(t *testing.T) {
			r, source, standby := withHole(t)
			third := newRegions(t, 3).sites[2]
			third.Ahead = standby.Ahead
			standby.backUp()
			if r.restore(third, standby); release == "0.6" { // which took the standby's positions, and rewound nothing
				third.EditMap(func(m *cluster.Map) {
					for _, p := range standby.Map.Coverage.Positions.Backups {
						m.Coverage.Positions.Advance(m.Incarnation(), p)
					}
					m.Coverage.Positions.From = 0
				})
				upgradedAt := standby.Map.Coverage.UpgradedAt - (10 * time.Minute).Milliseconds() // before the hole
				source.EditMap(func(m *cluster.Map) { m.Coverage.UpgradedAt = upgradedAt })
			}
			r.sites = append(r.sites, third)
			for range 3 { // unchecked, since a step would fail at the hole
				r.wait(time.Minute)
				r.passOn(source, standby)
				r.passOn(source, third)
			}
			if events := r.restore(third, source); events != 0 {
				t.Errorf("it has loaded %d events once more", events)
			}
			r.demote(source)
			r.passOn(source, third)
			if r.promote(third, false); r.active != third || len(idsOf(third)) != len(r.acked) {
				t.Errorf("the switch was refused, or it has %d events of %d", len(idsOf(third)), len(r.acked))
			}
		})
	}
}
