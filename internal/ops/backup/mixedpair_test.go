package backup

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// agedPairThatCloses lengthens a window, closes its gap, and restores a final backup of 0.4.
func agedPairThatCloses(t *testing.T) (*regions, *site) {
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.send("auth", 0)
	r.follow()
	r.wait(5 * day)
	source.Expire()
	standby.Expire()
	r.follow()
	r.wait(time.Minute)
	prunedTo, gapEnd := r.now()-source.Map.Features.Retention()-pruneEvery, r.now()-source.Map.Features.Reach()
	r.apply(source, definitionsOf("", authsOfAnHour, authsOfAMonth))
	r.acceptLoss()
	r.demote(source)
	source.backUp()
	m, _, err := readManifest(t.Context(), source.store)
	m.Whole.WholeFrom, m.Pruned, m.PrunedTo = nil, true, prunedTo // 0.4 never reads its logs again
	m.Whole.Closed.Raise("auths", gapEnd)
	must.Succeed(t, errors.Join(err, source.store.Put(t.Context(), manifestName, m.encode())))
	source.rewriteAsRelease4()
	r.restore(standby, source)
	return r, standby
}

func TestAGapThatTheLastReleaseClosedDoesNotCoverPrunedEvents(t *testing.T) {
	t.Parallel()
	r, standby := agedPairThatCloses(t)
	if r.promote(standby, false); r.active != standby || r.isOK(standby, "auths") {
		t.Error("the switch was refused, or the feature is ok without events that its source may count")
	}
}
