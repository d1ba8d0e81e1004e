package backup

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

var (
	regionSeeds = flag.Int("seeds", 24, "how many histories each seeded test tries")
	firstSeed   = flag.Uint64("first-seed", 0, "where the histories with lifetimes begin")
)

// seedCount is for the seeded tests, which -short leaves out.
func seedCount(t *testing.T) uint64 {
	t.Helper()
	needs.FullRun(t)
	return uint64(*regionSeeds)
}

// regions are clusters that stand in for each other, under an operator who runs commands in any order.
type regions struct {
	t      *testing.T
	sites  []*site
	active *site            // that callers reach, or nil
	acked  map[string]int64 // when, by id
	story  []string

	lease string // its folder, or empty if they have none
}

func newRegions(t *testing.T, count int) *regions {
	r := &regions{t: t, acked: map[string]int64{}}
	for i := range count {
		s := &site{Cluster: historytest.Start(t, "secret"), t: t, dir: filepath.Join(t.TempDir(), "backup"), ids: i * 1_000_000}
		s.store = must.Get(objects.Open(s.dir))
		s.Map.ID = fmt.Sprint("c", i)
		if i > 0 {
			s.Map.Coverage = region.NewStandby()
		}
		r.sites = append(r.sites, s)
	}
	r.active = r.sites[0]
	return r
}

func (r *regions) now() int64 { return time.Now().Add(r.sites[0].Ahead).UnixMilli() }

// step lets time pass, does something, and checks what every cluster vouches for.
func (r *regions) step(what string, do func()) {
	r.t.Helper()
	r.story = append(r.story, what)
	for _, s := range r.sites {
		s.Ahead += 5 * time.Second
	}
	do()
	for i, s := range r.sites {
		if r.lease == "" && s != r.active && s.Map.Coverage.Standby == nil {
			continue // it has been cut off from its callers, and has yet to hear of the promotion
		}
		until, has := s.Map.Coverage.HasUntil(0), idsOf(s)
		if s.Now() >= s.LeaseEnd() {
			until = min(until, s.LeaseEnd())
		}
		for id, at := range r.acked {
			if at <= until && !has[id] {
				r.fail(fmt.Sprint("cluster ", i, " lacks an event"))
			}
		}
	}
}

func (r *regions) fail(problem string) {
	r.t.Helper()
	for _, s := range r.sites {
		table := s.Map.Coverage
		table.Positions = region.Positions{}
		r.t.Logf("%s: %s", s.Map.ID, must.Get(json.Marshal(table)))
	}
	r.t.Fatalf("%s, after: %s", problem, strings.Join(r.story, "; "))
}

func idsOf(s *site) map[string]bool {
	ids := map[string]bool{}
	for _, encoded := range s.Log() {
		var e event.Event
		_ = e.Decode(encoded) // the node has
		ids[string(e.ID())] = true
	}
	return ids
}

// record sends an event to the active region. With a lease, callers reach every region that would store it.
func (r *regions) record() {
	for _, s := range r.sites {
		if r.lease == "" && s == r.active || r.lease != "" && s.Map.Coverage.Standby == nil && s.Now() < s.LeaseEnd() {
			s.record(1, -s.Ahead)
			r.acked[fmt.Sprint(s.ids)] = r.now()
		}
	}
}

func (r *regions) restore(into, from *site) (events int64) {
	report, err := from.restore(into.Cluster)
	if errors.Is(err, transfer.ErrUpgradeUnfinished) { // as it tells the operator to
		r.finishUpgradeOf(into)
		report, err = from.restore(into.Cluster)
	}
	if text := fmt.Sprint(err); err != nil && !strings.Contains(text, "no backup there") && !strings.Contains(text, "yet to restore") {
		r.t.Fatal(err)
	}
	return report.Events
}

func (r *regions) demote(s *site) {
	must.Get(Demote(r.t.Context(), s.options(s.Cluster).Cluster, nil))
	if s == r.active {
		r.active = nil
	}
}

func (r *regions) promotion(s *site, force bool) Promotion {
	return Promotion{Cluster: s.options(s.Cluster).Cluster, Open: objects.Open, Force: force, OpenLease: objects.Open, Wait: r.wait}
}

func (r *regions) promote(s *site, force bool) {
	report, err := r.promotion(s, force).Run(r.t.Context())
	if errors.As(err, new(UnclaimedError)) {
		return
	}
	must.Succeed(r.t, err)
	if report.Claimed && r.active != nil {
		r.fail("two clusters are active")
	}
	r.active = s
}

// mayForce leaves out the promotions of which the last active cluster can't hear, since the standby knows of no backup of it.
func (r *regions) mayForce(s *site) bool {
	for _, other := range r.sites {
		if other.Map.Coverage.Term > s.Map.Coverage.Term {
			return false
		}
	}
	standby := s.Map.Coverage.Standby
	return standby.Backup.URL != "" && standby.Active != s.Map.ID
}

func (r *regions) anyStep(rng *rand.Rand) {
	i, j := rng.IntN(len(r.sites)), rng.IntN(len(r.sites))
	s, standby := r.sites[i], r.sites[i].Map.Coverage.Standby
	switch roll := rng.IntN(20); {
	case roll < 4:
		r.step("record", r.record)
	case roll < 9:
		r.step(fmt.Sprint("back up ", i), func() { s.backUp() })
	case roll < 16:
		r.step(fmt.Sprint("restore ", j, " into ", i), func() { r.restore(s, r.sites[j]) })
	case roll < 17 && s == r.active:
		r.step(fmt.Sprint("demote ", i), func() { r.demote(s) })
	case standby != nil && standby.Final:
		r.step(fmt.Sprint("promote ", i), func() { r.promote(s, false) })
	case standby != nil && roll == 19 && r.mayForce(s):
		r.step(fmt.Sprint("force ", i), func() { r.promote(s, true) })
	}
}

// exchange has every cluster back up, and restore every other's backup. It returns how many events were loaded.
func (r *regions) exchange() (events int64) {
	r.step("exchange", func() {
		for _, s := range r.sites {
			s.backUp()
		}
		for _, into := range r.sites {
			for _, from := range r.sites {
				events += r.restore(into, from)
			}
		}
	})
	return events
}

func TestRegionsNeverVouchForAnEventThatTheyLack(t *testing.T) {
	for seed := range seedCount(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, rng := newRegions(t, 2+int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			for range 120 {
				r.anyStep(rng)
			}
			for range 3 {
				r.exchange()
			}
			if echoed := r.exchange(); echoed > 0 {
				t.Errorf("%d events still travel", echoed)
			}
			if r.active == nil {
				r.step("promote", func() { r.promote(r.sites[0], false) })
			}
			if r.active == nil || r.active.Map.Coverage.HasUntil(0) != region.Whole {
				r.fail("no cluster is active and whole")
			}
		})
	}
}

// following returns two regions, of which the second has restored an event of the first.
func following(t *testing.T) (r *regions, first, second *site) {
	t.Parallel()
	r = newRegions(t, 2)
	r.step("record", r.record)
	r.exchange()
	return r, r.sites[0], r.sites[1]
}

func TestEachWindowIsStaleUntilItHasPassedTheGapOfAPromotion(t *testing.T) {
	r, _, second := following(t)
	asOf := second.Map.Coverage.Standby.AsOf
	r.step("record", r.record)
	r.step("force", func() { r.promote(second, true) })
	end := second.Map.Coverage.PromotedAt + region.DatedAhead
	if table := second.Map.Coverage; table.HasUntil(end-1) != asOf || table.HasUntil(end) != region.Whole {
		t.Errorf("got %+v", table)
	}
}

func TestAPromotionThatCouldNotReachTheBackupMarksItLater(t *testing.T) {
	r, first, second := following(t)
	if report := r.forceUnmarked(second); report.Marked || report.Claimed {
		t.Errorf("got %+v", report)
	}
	r.step("record", r.record)
	r.step("restore", func() { r.restore(second, first) })
	r.step("back up", func() { first.backUp() })
	if first.Map.Coverage.Standby == nil {
		t.Error("the source is still active")
	}
}

func TestAPromotionThatWasKilledAfterItsClaimCanBeRunAgain(t *testing.T) {
	r, first, second := following(t)
	r.step("demote", func() { r.demote(first) })
	r.exchange()
	promotion := Promotion{Cluster: second.options(second.Cluster).Cluster, Open: objects.Open}
	must.Succeed(t, promotion.mark(t.Context(), must.Get(promotion.Cluster.View(t.Context()))).unclaimed)
	r.exchange()
	if report, err := promotion.Run(t.Context()); err != nil || !report.Claimed {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestAStandbyLoadsEverythingAgainAfterAnAcceptedRisk(t *testing.T) {
	r, first, second := following(t)
	second.EditMap(func(m *cluster.Map) { m.Features = m.Features.Renewed(0, nil) })
	second.Fault = func(cluster.NodeID) error {
		if second.Map.Coverage.HasUntil(0) != 0 {
			t.Error("it vouches for events that it may have lost")
		}
		return nil
	}
	if events := r.restore(second, first); events != 1 {
		t.Errorf("%d events were loaded", events)
	}
}

func TestAStandbyMissesNothingWhenItsBackupGoesBackToAnOlderCopy(t *testing.T) {
	r, first, second := following(t)
	older, _, err := first.store.Get(t.Context(), manifestName)
	must.Succeed(t, err)
	for range 3 {
		r.exchange()
	}
	must.Succeed(t, first.store.Put(t.Context(), manifestName, older))
	r.step("record", r.record)
	r.exchange()
	if len(idsOf(second)) != 2 {
		t.Error("the standby lacks an event")
	}
}

func TestRegionsLearnEachOthersErasures(t *testing.T) {
	r, first, second := following(t)
	r.step("record", r.record)
	r.step("force", func() { r.promote(second, true) })
	for i, s := range r.sites {
		s.EditMap(func(m *cluster.Map) {
			m.SetTombstones(m.Tombstones.With(event.Tombstone{Mark: event.Hash{Hi: uint64(i + 1)}, At: r.now()}.Append(nil)))
		})
	}
	r.exchange()
	if first.Map.Erased.Count != 2 || second.Map.Erased.Count != 2 {
		t.Errorf("the regions have %d and %d tombstones", first.Map.Erased.Count, second.Map.Erased.Count)
	}
}

func TestAStandbyStaysAsOldAsItWasUntilADamagedPartIsBack(t *testing.T) {
	r, first, second := following(t)
	before := first.files()
	r.step("record", r.record)
	r.step("demote", func() { r.demote(first) })
	r.step("back up", func() { first.backUp() })
	added := slices.DeleteFunc(first.files(), func(path string) bool { return slices.Contains(before, path) })[0]
	must.Succeed(t, os.Rename(added, added+".away"))
	r.wait(time.Hour) // so that it can't be on its way to a replica
	r.step("restore", func() {
		if _, err := (&Restore{Options: first.options(second.Cluster), Hasher: second.Hasher}).Follow(t.Context()); !strings.Contains(fmt.Sprint(err), "lacks") {
			t.Errorf("got %v", err)
		}
	})
	if second.Map.Coverage.Standby.Final {
		t.Error("it may claim a backup that it hasn't loaded")
	}
	must.Succeed(t, os.Rename(added+".away", added))
	r.step("restore", func() { r.restore(second, first) })
	r.step("promote", func() { r.promote(second, false) })
	if r.active != second {
		t.Error("it wasn't promoted")
	}
}

func TestAStandbyTakesItsSourcesFeaturesWithoutAGap(t *testing.T) {
	t.Parallel()
	r := newRegions(t, 2)
	first, second := r.sites[0], r.sites[1]
	second.Map.Features = must.Get(featurefile.Parse("", []byte("fields: {till: key}\nfeatures: [{name: tills, events: sale, by: till, window: 1h}]")))
	r.step("record", r.record)
	r.exchange()
	defs := second.Map.Features
	if f := defs.Feature("card_auths_30d"); f == nil || !f.Whole(r.now()) || defs.Feature("tills") != nil || first.Map.Features.Version != 1 {
		t.Errorf("the standby has %+v, of\n%s", f, defs.File())
	}
}

func TestAStandbyThatHasBegunToRestoreALaterTermClaimsNoEarlierOne(t *testing.T) {
	r, first, second := following(t)
	r.step("demote", func() { r.demote(first); first.backUp() })
	r.step("force", func() { r.forceUnmarked(second) })
	r.step("record", func() { r.record(); second.backUp() })
	for requests := 1; len(idsOf(first)) < 2; requests++ {
		killedRestore(first, second, requests)
	}
	if first.Map.Coverage.Standby.Final {
		t.Error("it may claim its own final backup")
	}
}

// forceUnmarked promotes a standby that can't reach its source's backup.
func (r *regions) forceUnmarked(s *site) Promoted {
	gone := func(string) (objects.Store, error) { return nil, historytest.ErrFault }
	promotion := r.promotion(s, true)
	promotion.Open, r.active = gone, s
	return must.Get(promotion.Run(r.t.Context()))
}

func TestTheFinalBackupOfASwitchThatWasCalledOffClosesNoGap(t *testing.T) {
	for name, elsewhere := range map[string]bool{"once its mark is replaced": false, "in a second place": true} {
		t.Run(name, func(t *testing.T) {
			r, first, second := following(t)
			r.step("demote", func() { r.demote(first) })
			r.follow()
			place := first
			if elsewhere {
				place = first.elsewhere()
				place.backUp()
			}
			r.step("call it off", func() { r.promote(first, false) })
			r.step("record", r.record)
			r.step("force", func() { r.forceUnmarked(second) })
			for range 3 {
				r.step("restore", func() { r.restore(second, place) })
			}
			if r.expectRest(); second.Map.Coverage.HasUntil(0) != region.Whole {
				r.fail("the gap outlasts the region's return")
			}
		})
	}
}
