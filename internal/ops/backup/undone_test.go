package backup

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// The source's log hides a field while an accepted risk has undone it, and shows it again once it is declared again.
func TestAStandbyGetsTheUndoneFieldsThatItsSourceGetsBack(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.follow()
	r.apply(source, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth))
	till, _ := source.Map.Features.FieldNumber("till")
	source.EditEntries(func(entry *historytest.Entry) {
		e := decoded(*entry)
		entry.Event = withIdentifier(source, e, till)
	})
	source.Declared++
	r.acceptLoss()
	r.follow()
	if events := r.restore(standby, source); events > 0 {
		t.Errorf("%d events came a third time", events)
	}
	blank := newRegions(t, 2).sites[1].Cluster
	blank.Map.ID, blank.Ahead = "blank", source.Ahead
	must.Get(source.restore(blank))
	for name, c := range map[string]*historytest.Cluster{"the standby": standby.Cluster, "a new cluster": blank} {
		hasTill := false
		for _, entry := range c.Entries() {
			hasTill = hasTill || decoded(entry).Present().Has(till)
		}
		if whole := c.Map.Features.Feature("tills").Whole(r.now()); !whole || !hasTill {
			t.Errorf("that %s vouches for the tills is %t, and that it has the event's is %t", name, whole, hasTill)
		}
	}
}

func withIdentifier(s *site, e *event.Event, field uint8) []byte {
	var b event.Builder
	b.SetIdentifier(0, e.Identifier(0))
	b.SetIdentifier(field, s.Hasher.Identifier([]byte("till")))
	return b.Append(nil, s.Hasher, event.Head{ID: string(e.ID()), Type: e.Type, Time: e.Time, Version: e.Version})
}
