package entry_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/testing/must"
)

// Events that were stored at cluster version 1 have no stamp, so their arrival can only be guessed.
func TestAnUnstampedEventArrivesAtItsOwnTimeOrWhenItIsLogged(t *testing.T) {
	const logged = 1_800_000_000_020
	for dated, want := range map[int64]int64{logged - 320: logged - 320, logged - 2020: logged, logged + 180: logged} {
		var r intake.Request
		var e event.Event
		sent := intake.Event{ID: "a", Type: "auth", Time: time.UnixMilli(dated)}
		must.Succeed(t, r.Record(featurefile.Reference(), event.NewHasher([]byte("secret")), &sent, logged))
		must.Succeed(t, e.Decode(r.Encoded))
		if arrived := entry.Arrival(&e, logged); arrived != want {
			t.Errorf("an event of %d ms before it was logged arrived %d ms before", logged-dated, logged-arrived)
		}
	}
}
