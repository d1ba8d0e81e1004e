package admin

import (
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
)

// A busy client of release 0.6 looks for erased identifiers itself, and a standby of that release restores the same tombstones.
func TestAnErasureFromEveryFieldHasMarksThatTheLastReleaseMatches(t *testing.T) {
	t.Parallel()
	_, fakes := startFakes(t)
	m, hasher := fakes[0].m, event.NewHasher([]byte("secret"))
	m.Active = version.Fourth
	card := hasher.Identifier([]byte("c"))
	marks := (&handler{Config: Config{Hasher: hasher}}).marksInSent(m, []event.Hash{card})
	for _, field := range []string{"card", "device", "email"} {
		if !slices.Contains(marks, hasher.Marker().MarkIn(field, card)) {
			t.Errorf("that release would keep it as a %s", field)
		}
	}
	if !slices.Contains(marks, hasher.Marker().MarkInSent(card)) {
		t.Error("a field that is declared later would keep it")
	}
}
