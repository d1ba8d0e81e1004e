package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/must"
)

func (r *regions) expectNoEcho() {
	r.t.Helper()
	for range 4 {
		r.exchange()
	}
	if events := r.exchange() + r.exchange(); events > 0 {
		r.t.Errorf("%d events still travel", events)
	}
}

func TestEventsFromASecondOwnBackupStopTravelling(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.exchange()
	goBack := source.Snapshot()
	r.send("auth", 0)
	r.exchange()
	r.send("auth", 0)
	local := &site{Cluster: source.Cluster, t: t, store: must.Get(objects.Open(t.TempDir()))}
	local.backUp()
	goBack()
	r.restore(source, local)
	if r.expectNoEcho(); len(idsOf(standby)) != 2 {
		t.Error("the standby lacks the event that only the second backup had")
	}
}

func TestTheEventsOfAReplacedRegionStopTravelling(t *testing.T) {
	for name, early := range map[string]bool{"before a longer window": true, "after it": false} {
		t.Run("a new standby comes "+name, func(t *testing.T) {
			t.Parallel()
			r := newRegions(t, 3)
			lost, promoted := r.sites[0], r.sites[1]
			lost.Map.Features = definitionsOf("", authsOfAnHour)
			r.send("auth", 24*time.Hour)
			lost.backUp()
			r.restore(promoted, lost)
			r.promote(promoted, true)
			r.sites = r.sites[1:]
			if early {
				r.exchange()
			}
			r.wait(90 * time.Minute)
			r.apply(promoted, definitionsOf("", authsOfAnHour, authsOfAMonth))
			r.expectNoEcho()
		})
	}
}
