package admin

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAWindowThatExpiredBeforeTheLastReleasesRestoreIsExplained(t *testing.T) {
	const now, expired = 20_000 * feature.Day, 19_900 * feature.Day
	defs, gaps := featurefile.Reference(), feature.Gaps{}
	gaps.AddExpired(defs, "auth", expired)
	gaps.Expired = nil // which 0.4 didn't note
	restored := fanout{m: &cluster.Map{Features: defs.History().WithGaps(gaps, now)}}
	var broken error
	if _, err := restored.explainPast(t.Context(), figureRequest{Feature: "card_auths_1m", at: expired}, 0); err == nil {
		broken = errors.New("the window is explained without its events")
	}
	knownbug.Shows(t, "explain --at before a history that 0.4 restored", broken)
}
