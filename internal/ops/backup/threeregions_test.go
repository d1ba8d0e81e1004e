package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/must"
)

// withClosedGap returns two standbys whose source has closed a gap. The second's backup still has it, and the first has yet to hear.
func withClosedGap(t *testing.T) (r *regions, first, second *site) {
	t.Parallel()
	r = newRegions(t, 3)
	r.active.Map.Features = definitionsOf("", authsOfAMonth)
	r.exchange()
	r.apply(r.active, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth))
	r.step("follow", func() {
		r.active.backUp()
		r.restore(r.sites[2], r.active)
		r.sites[2].backUp()
	})
	r.step("close", func() {
		r.acceptLoss()
		r.active.backUp()
	})
	return r, r.sites[1], r.sites[2]
}

func TestAStandbyTakesNoGapFromAnotherThatIsBehindIt(t *testing.T) {
	r, dublin, paris := withClosedGap(t)
	r.restore(dublin, r.active)
	if r.restore(dublin, paris); !dublin.Map.Features.Feature("tills").Whole(r.now()) {
		t.Error("the gap is back")
	}
}

func TestARestoreDoesNotNoteAGapThatAnotherHasJustClosed(t *testing.T) {
	r, dublin, paris := withClosedGap(t)
	r.restore(dublin, paris)
	r.step("a later gap", func() {
		r.apply(r.active, definitionsOf(", till: key, shop: key", authsOfAMonth, "{name: shops, events: auth, by: shop, window: 30d}"))
		r.apply(dublin, r.active.Map.Features)
	})
	r.step("which ends later in Paris", func() { r.apply(paris, r.active.Map.Features) })
	paris.Map.Coverage.Standby.AsOf++
	paris.backUp()
	r.acceptLoss()
	r.active.backUp()

	o, client, overtake := paris.options(dublin.Cluster), dublin.Client, sync.OnceFunc(func() { r.restore(dublin, r.active) })
	client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if strings.HasPrefix(path, transfer.Prefix+"note") {
			overtake()
		}
		return dublin.Client.Call(ctx, addr, method, path, body)
	}
	o.Cluster, o.Patience = transfer.NewSender(client, dublin.Map, dublin.Map.Fingerprint, day), day
	_, _, err := (&Restore{Options: o, Hasher: dublin.Hasher}).Run(t.Context())
	if err != nil || !dublin.Map.Features.Feature("shops").Whole(r.now()) {
		t.Errorf("the gap is back, or %v", err)
	}
}

func TestAStandbysBackupGivesNoGapThatNeitherRegionHas(t *testing.T) {
	t.Parallel()
	restoreAfterTwoPromotions := func(hasPowerCut bool) error {
		r := newRegions(t, 2)
		london, dublin := r.sites[0], r.sites[1]
		r.step("record", r.record)
		if r.exchange(); hasPowerCut {
			r.cutPower(dublin)
		}
		for _, heir := range []*site{dublin, london} {
			r.wait(time.Minute)
			r.exchange()
			r.step("force", func() { r.promote(heir, true) })
			for range 3 {
				r.exchange()
			}
		}
		if london.Map.Coverage.GapsEnd()+dublin.Map.Coverage.GapsEnd() != 0 {
			r.fail("a gap stays open")
		}
		third := newRegions(t, 3).sites[2]
		third.Ahead = dublin.Ahead
		for range 2 {
			r.restore(third, dublin)
		}
		if g := third.Map.Coverage.GapOf(dublin.Map.ID); g.Open() {
			return fmt.Errorf("the new cluster has the gap %+v", g)
		}
		return nil
	}
	must.Succeed(t, restoreAfterTwoPromotions(false))
	must.Succeed(t, restoreAfterTwoPromotions(true))
}
