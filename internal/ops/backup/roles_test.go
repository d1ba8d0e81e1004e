package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func (s *site) promotion(force bool, open func(string) (objects.Store, error)) Promotion {
	return Promotion{Cluster: s.options(s.Cluster).Cluster, Open: open, Force: force}
}

// demoted returns two regions, of which the second has restored the first's final backup.
func demoted(t *testing.T) (r *regions, first, second *site) {
	r, first, second = following(t)
	r.step("demote", func() { r.demote(first) })
	r.exchange()
	return r, first, second
}

// A muteStore never says how a conditional write ended.
type muteStore struct {
	objects.Store
	writes bool
}

func (s muteStore) open(string) (objects.Store, error) { return s, nil }

func (s muteStore) Swap(ctx context.Context, name, tag string, data []byte) (string, error) {
	if s.writes {
		must.Get(s.Store.Swap(ctx, name, tag, data))
	}
	return "", historytest.ErrFault
}

func TestAPromotionFindsItsMarkWhenTheStoresAnswerIsLost(t *testing.T) {
	_, first, second := demoted(t)
	if report, err := second.promotion(false, muteStore{first.store, true}.open).Run(t.Context()); err != nil || !report.Claimed {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestAPromotionSaysThatItsMarkMayStillArrive(t *testing.T) {
	_, first, second := demoted(t)
	_, err := second.promotion(false, muteStore{first.store, false}.open).Run(t.Context())
	if errors.As(err, new(UnclaimedError)) || !strings.Contains(fmt.Sprint(err), "Run this again") {
		t.Errorf("got %v", err)
	}
}

func TestAForcedPromotionThatWasKilledStillKnowsWhomItPassed(t *testing.T) {
	r, first, second := demoted(t)
	r.step("promote", func() { r.promote(second, false) })
	r.step("record", r.record)
	forced := first.promotion(true, objects.Open)
	forced.mark(t.Context(), must.Get(forced.Cluster.View(t.Context())))
	if report := must.Get(forced.Run(t.Context())); report.Claimed || report.Marked || report.Map.Coverage.Term != 2 {
		t.Errorf("got %+v in term %d", report, report.Map.Coverage.Term)
	}
}

// switchedAndLost returns two active regions: the first was forced past the second, whose backup it never saw.
func switchedAndLost(t *testing.T) (r *regions, first, second *site) {
	r, first, second = demoted(t)
	r.step("promote", func() { r.promote(second, false) })
	r.step("record", r.record)
	r.step("back up", func() { second.backUp() })
	r.step("force", func() { r.promote(first, true) })
	r.step("record", r.record)
	r.step("back up", func() { first.backUp() })
	return r, first, second
}

func (r *regions) expectOnlyActive(want *site) {
	r.t.Helper()
	for _, s := range r.sites {
		if active := s.Map.Coverage.Standby == nil; active != (s == want) {
			r.fail(fmt.Sprintf("that %s is active is %t", s.Map.ID, active))
		}
	}
}

func TestARestoreThatSeesALaterPromotionDemotesItsCluster(t *testing.T) {
	r, first, second := switchedAndLost(t)
	r.step("restore", func() { r.restore(second, first) })
	r.expectOnlyActive(first)
	r.exchange()
	if first.Map.Coverage.HasUntil(0) != region.Whole {
		r.fail("the active cluster stays flagged")
	}
}

func TestARestoreMarksTheBackupOfAClusterThatIsBehind(t *testing.T) {
	r, first, second := switchedAndLost(t)
	r.step("restore", func() { r.restore(first, second) })
	r.step("back up", func() { second.backUp() })
	r.expectOnlyActive(first)
}

func TestOneOfTwoPromotionsInATermStands(t *testing.T) {
	for name, tied := range map[string]bool{"the later": false, "in a tie": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRegions(t, 3)
			r.exchange()
			gone := func(string) (objects.Store, error) { return nil, historytest.ErrFault }
			for _, s := range r.sites[1:] {
				r.step("force", func() { must.Get(s.promotion(true, gone).Run(t.Context())) })
			}
			if r.active = r.sites[2]; tied {
				r.active.EditMap(func(m *cluster.Map) { m.Coverage.PromotedAt = r.sites[1].Map.Coverage.PromotedAt })
			}
			r.exchange()
			r.exchange()
			r.expectOnlyActive(r.active)
		})
	}
}

func TestADemotionDoesNotWaitForKeysToMove(t *testing.T) {
	s := newSite(t)
	s.EditMap(func(m *cluster.Map) { m.Features = m.Features.Fencing() }) // which are Backfilling, as in a move
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	_, err := Demote(ctx, s.options(s.Cluster).Cluster, giveUp)
	must.Succeed(t, err)
}
