package admin

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
)

func TestAPastWindowIsRefusedIfItsEventsExpiredBeforeARestore(t *testing.T) {
	const now, expired = 20_000 * feature.Day, 19_900 * feature.Day
	defs, gaps := featurefile.Reference(), missing.Gaps{}
	gaps.AddExpired(defs.IDMemory, "auth", expired)
	restored := fanout{m: &cluster.Map{Features: defs.WithGaps(gaps, now)}}
	for at, refused := range map[int64]bool{expired: true, expired + feature.Hour: false} {
		if _, err := restored.explainPast(t.Context(), figureRequest{Feature: "card_auths_1m", at: at}, 0); (err != nil) != refused {
			t.Errorf("%d ms after the last expired event, got %v", at-expired, err)
		}
	}
}

func TestAPastWindowIsRefusedIfItsEventsExpiredBeforeTheLastReleasesRestore(t *testing.T) {
	const now, expired = 20_000 * feature.Day, 19_900 * feature.Day
	defs, gaps := featurefile.Reference(), missing.Gaps{}
	gaps.AddExpired(defs.IDMemory, "auth", expired)
	gaps.Expired = nil // which 0.4 didn't note
	restored := fanout{m: &cluster.Map{Features: defs.WithGaps(gaps, now)}}
	for at, refused := range map[int64]bool{expired: true, expired + feature.Hour: false} {
		if _, err := restored.explainPast(t.Context(), figureRequest{Feature: "card_auths_1m", at: at, now: now}, 0); (err != nil) != refused {
			t.Errorf("%d ms after the last expired event, got %v", at-expired, err)
		}
	}
}

func TestAPastWindowIsRefusedIfALeanLogMayHaveLostItsKey(t *testing.T) {
	const now = 20_000 * feature.Day
	defs := *featurefile.Reference()
	defs.Lean = true
	lean := fanout{m: &cluster.Map{Features: &defs}}
	for _, c := range []struct {
		feature string
		days    int64
		refused bool
	}{{"ip_events_1h", 31, false}, {"ip_events_1h", 33, true}, {"card_auths_1h", 60, false}} {
		_, err := lean.explainPast(t.Context(), figureRequest{Feature: c.feature, at: now - c.days*feature.Day, now: now}, 0)
		if (err != nil) != c.refused {
			t.Errorf("%s of %d days ago gave %v", c.feature, c.days, err)
		}
	}
}
