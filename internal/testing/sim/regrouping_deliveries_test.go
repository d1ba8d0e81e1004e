package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// The new feature's group takes in an older one, whose rows the backfill then logs again. So does a delivery that was waiting.
func TestARegroupingHasWaitingDeliveriesLoggedOnceMoreHoweverLongTheyWait(t *testing.T) {
	t.Parallel()
	loggedRows := func(late time.Duration) int64 {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 3, Memory: 16 << 20})
		mend := w.network.hinderKind(hindrance{kind: offerMessage, delay: late})
		events, _ := w.plainEvents(300)
		w.abandon(events, 0)
		w.Run(3 * time.Second)
		same := w.operator.edited(func(*feature.Feature) {})
		added := &feature.Feature{Name: "of_no_event", Events: []string{"unused"}, By: same.Features[0].By, Window: feature.Hour, Bucket: feature.Minute}
		w.operator.applyFeatures(must.Get(feature.New(same.Fields, append(w.operator.edited(func(*feature.Feature) {}).Features, added), feature.DefaultIDMemory)))
		w.Run(late + 10*time.Second)
		mend()
		w.operator.awaitRollout()
		w.Run(late)
		defer w.Run(5 * time.Second)
		defer w.operator.applyFeatures(same) // which are all that the ledger knows
		return w.loggedRows(t)
	}
	prompt, late, later := loggedRows(time.Millisecond), loggedRows(5*time.Second), loggedRows(90*time.Second)
	if late > prompt+300 || later != late {
		t.Errorf("%d rows were logged with prompt offers, %d with late ones, and %d with later ones", prompt, late, later)
	}
}
