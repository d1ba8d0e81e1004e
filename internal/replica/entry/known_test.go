package entry_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugAnUnstampedEventDoesntArriveWhenItIsSent(t *testing.T) {
	const sent, logged = 1_800_000_000_000, 1_800_000_000_020
	for _, age := range []int64{300, 2000, -200} {
		var r intake.Request
		var e event.Event
		dated := intake.Event{ID: "a", Type: "auth", Time: time.UnixMilli(sent - age)}
		must.Succeed(t, r.Record(featurefile.Reference(), event.NewHasher([]byte("secret")), &dated, sent))
		must.Succeed(t, e.Decode(r.Encoded))
		var wrong error
		if arrived := entry.Arrival(&e, logged); arrived != sent {
			wrong = fmt.Errorf("an event of %d ms before arrived %d ms after it was sent", age, arrived-sent)
		}
		knownbug.Shows(t, "a dated event's arrival is a guess", wrong)
	}
}
