package export

import (
	"io"
	"testing"

	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// A shard that begins to retire during an export hands its events to one that is yet to be read.
func TestACopyWithTwoHomesIsExportedOnceUnderTheFirstDefinitions(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	store(t, c, "a", "b")
	c.ManyHomes = true
	if summary := must.Get(Events(t.Context(), io.Discard, Options{Client: c.Client})); summary.Rows != 2 {
		t.Errorf("2 events gave %d rows", summary.Rows)
	}
}
