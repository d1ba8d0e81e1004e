package backup

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
)

// eraseCard gives a cluster a tombstone for the card of send.
func (r *regions) eraseCard(s *site) {
	tombstone := event.Tombstone{Mark: s.Hasher.Marker().Mark(s.Hasher.Identifier([]byte("card"))), At: r.now()}
	s.EditMap(func(m *cluster.Map) { m.SetTombstones(m.Tombstones.With(tombstone.Append(nil))) })
}

func TestLimitEventsCannotMoveToAnotherSecret(t *testing.T) {
	s := newSite(t)
	s.record(1, 0)
	s.backUp()
	s.expectRestores()
	_, err := s.restore(historytest.Start(t, "another secret"))
	knownbug.Limit(t, "the hashing secret can't be changed", err, "a cluster with another secret")
}

func TestLimitALeftoverFieldStopsAStandbyThatTheFourthReleaseSetUp(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	r.apply(standby, definitionsOf(", merchant: key", authsOfAMonth)) // 0.4 kept it from the reference features
	r.apply(source, definitionsOf(", merchant: label", authsOfAMonth))
	source.backUp()
	_, err := source.restore(standby.Cluster)
	knownbug.Limit(t, "a standby that 0.4 set up keeps its first fields", err, "merchant can't change from key to label")
}
