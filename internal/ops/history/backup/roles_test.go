package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/ops/history/objects"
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
