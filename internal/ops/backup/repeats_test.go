package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func (s *site) acceptRisk() {
	s.EditMap(func(m *cluster.Map) { m.Features = m.Features.Renewed(0, nil) })
}

// The test's cluster logs every copy that it is sent, so all the repeats come back to the backup.
func TestABackupHasEachEventOnceWhateverItsClusterGoesThrough(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
			var added int64
			for range 5 {
				s.record(1+random.IntN(30), 0)
				w := s.writer()
				w.roundBytes = 1 << (9 + random.IntN(8))
				added += must.Get(w.CatchUp(t.Context())).Events
				s.acceptRisk()
				s.ManyHomes = true // as each of an event's shards then offers it
				added += s.backUp().Events
				s.ManyHomes = false
				if random.IntN(4) > 0 {
					must.Get(s.restore(s.Cluster))
					added += s.backUp().Events
				}
			}
			other := historytest.Start(t, "secret")
			loaded := must.Get(s.restore(other)).Events
			if events := int64(s.ids); added != events || loaded != events || len(eventsOf(other)) != s.ids {
				t.Errorf("of %d events, the backup got %d rows, and a restore %d rows of %d events", events, added, loaded, len(eventsOf(other)))
			}
		})
	}
}

// The backup lets rounds go once the shards have carried what was logged by then, and a row that is logged again is carried later.
func TestARowThatALifetimeMayNeedIsAddedWheneverItIsLogged(t *testing.T) {
	t.Parallel()
	const first = "{name: first, events: auth, by: card, window: lifetime, first_seen: true}"
	r, source, _ := twoRegions(t, definitionsOf("", first))
	r.send("auth", 0)
	source.backUp()
	r.wait(day / 2)
	source.acceptRisk()
	source.ManyHomes = true
	if added := source.backUp().Events; added != 1 {
		t.Errorf("the round added %d rows", added)
	}
}

func TestACopyUnderOtherFieldNumbersIsNoRepeat(t *testing.T) {
	t.Parallel()
	r, source, _ := twoRegions(t, definitionsOf("", authsOfAnHour))
	r.send("auth", 0)
	source.backUp()
	source.acceptRisk()
	source.EditMap(func(m *cluster.Map) { m.Features.Types = []string{"login"} }) // the same bytes now mean another event
	if added := source.backUp().Events; added != 1 {
		t.Errorf("the round added %d rows", added)
	}
}
