package backup

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// eraseCard gives a cluster a tombstone for the card of send, and returns its time.
func (r *regions) eraseCard(s *site) int64 {
	tombstone := event.Tombstone{Mark: s.Hasher.Marker().Mark(s.Hasher.Identifier([]byte("card"))), At: r.now()}
	s.EditMap(func(m *cluster.Map) { m.SetTombstones(m.Tombstones.With(tombstone.Append(nil))) })
	return tombstone.At
}

func TestKnownBugAForcedPromotionLacksTheLastErasures(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.follow()
	r.eraseCard(source)
	r.promote(standby, true)
	var broken error
	if len(standby.Log()) > 0 && standby.Map.Erased.Count == 0 {
		broken = errors.New("the active cluster has the event, and not the tombstone")
	}
	knownbug.Shows(t, "a forced promotion lacks the last erasures", broken)
}

func TestKnownBugAReplayOutlastsAnErasureOnAStandby(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.follow()
	erasedAt := r.eraseCard(standby)
	r.wait(time.Minute)
	source.ids--
	r.send("auth", 0) // the source knows of no tombstone, so it has no cause for a recall
	r.exchange()
	r.exchange()
	var broken error
	for _, encoded := range standby.Log() {
		var e event.Event
		if must.Succeed(t, e.Decode(encoded)); e.Time > erasedAt && e.Present().Has(0) && standby.Map.Erased.Count == 1 {
			broken = errors.New("the replay has the card, and no tombstone covers it")
		}
	}
	knownbug.Shows(t, "a source takes replays until it knows of its standby's erasure", broken)
}

func TestKnownBugEventsCannotMoveToAnotherSecret(t *testing.T) {
	s := newSite(t)
	s.record(1, 0)
	s.backUp()
	s.expectRestores()
	_, err := s.restore(historytest.Start(t, "another secret"))
	knownbug.Shows(t, "the hashing secret can't be changed", err)
}

func TestKnownBugALeftoverFieldStopsAStandbyThatTheLastReleaseSetUp(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	r.apply(standby, definitionsOf(", merchant: key", authsOfAMonth)) // 0.4 kept it from the reference features
	r.apply(source, definitionsOf(", merchant: label", authsOfAMonth))
	source.backUp()
	_, err := source.restore(standby.Cluster)
	knownbug.Shows(t, "a standby that 0.4 set up keeps its first fields", err)
}
