package admin

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

func TestAnErasureOnAStandbyCoversTheReplaysThatItsSourceTookMeanwhile(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	const travels = 4 * time.Second
	n, replayedAt := fakes[0], time.Now().Add(travels).UnixMilli()
	n.m.Coverage.Standby = &region.Standby{AsOf: replayedAt - 1, ActiveHasErased: new(0)}
	defer time.AfterFunc(travels, func() {
		next := n.Map().Next()
		next.Coverage.Standby = &region.Standby{AsOf: replayedAt + region.DatedAhead, ActiveHasErased: new(10)}
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, each := range fakes {
			each.rows = rowsOfCardAt(replayedAt)
		}
		n.changed = next
	}).Stop()
	if erasure := must.Get(client.Erase(t.Context(), cardOf(n))); erasure.At.UnixMilli() < replayedAt {
		t.Errorf("the erasure ends %d ms before the replay", replayedAt-erasure.At.UnixMilli())
	}
}
