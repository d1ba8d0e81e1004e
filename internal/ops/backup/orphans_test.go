package backup

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

// restoreAnOrphan has a payment captured late, beside a new event. Once age has let the payment go, the source adds a lifetime maximum
// to some features. It returns an error if a new standby counts the capture in that.
func restoreAnOrphan(t *testing.T, age func(l *lasting), features ...string) error {
	l := startLasting(t, dayOfIDs, features...)
	l.afterStep = func() {}
	capture := *l.pay("auth", 1, 100, 0)
	l.backUpActive()
	l.wait(22 * time.Hour)
	capture.revision, capture.amount = capture.revision+1, 620
	l.acknowledge(&capture)
	l.pay("auth", 2, 5, 0)
	l.backUpActive()
	age(l)
	l.apply(l.active, l.definitions(append(features, onCard)...))
	l.runShards(l.active)
	l.backUpActive()
	l.restoreStandby()

	s := l.standby()
	values := s.values(s.Map.Features.Feature("largest"), math.MaxInt64)
	if len(values) == 0 {
		t.Fatal("the event beside the capture isn't restored")
	}
	for _, value := range values {
		if value.score > 100 {
			return fmt.Errorf("the maximum is %d", value.score)
		}
	}
	return nil
}

// hourly returns an ageing in which the source carries, expires and is backed up every hour.
func hourly(hours int) func(*lasting) {
	return func(l *lasting) {
		for range hours {
			l.wait(time.Hour)
			l.runShards(l.active)
			l.active.carry()
			l.active.expire()
			l.backUpActive()
		}
	}
}

func TestKnownBugARestoredCaptureRaisesALaterLifetimeMaximum(t *testing.T) {
	t.Run("it is the first", func(t *testing.T) {
		const ofADay = "{name: daily, events: auth, by: card, window: 24h}" // so a lifetime needs no longer log
		knownbug.Shows(t, "a restored capture raises a later lifetime maximum", restoreAnOrphan(t, hourly(32), ofADay), "is 620")
	})
	t.Run("the new feature lengthens the log", func(t *testing.T) {
		knownbug.Shows(t, "a restored capture raises a later lifetime maximum", restoreAnOrphan(t, hourly(8), authsOfAnHour), "is 620")
	})
	t.Run("an earlier lifetime may need the capture", func(t *testing.T) {
		knownbug.Shows(t, "a restored capture raises a later lifetime maximum", restoreAnOrphan(t, hourly(32), authsOfAnHour, atTill), "is 620")
	})
}
