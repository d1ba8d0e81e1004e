package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/history/export"
	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// olderMakesUp interrupts an import of an older backup and of a newer one's part without notes.
// It returns an error if the older backup then closes the gap.
func olderMakesUp(t *testing.T, interrupt func(c *historytest.Cluster, files ...string)) error {
	t.Helper()
	source, c := startWithRows(t, 3), historytest.Start(t, "secret")
	source.Ahead = -2 * time.Minute
	older := exported(t, source, export.Options{})
	source.Ahead = -time.Minute
	interrupt(c, older, strings.SplitAfter(exported(t, source, export.Options{}), "\n")[1])
	must.Get(Run(t.Context(), optionsFor(t, c, older)))
	o := optionsFor(t, c, sampleCSV)
	o.Complete = true
	if _, err := Run(t.Context(), o); err == nil {
		return fmt.Errorf("the history is marked complete, and the hour waits: %v", waits(t, c))
	} else if !errors.Is(err, errPartialRestore) {
		t.Fatal(err)
	}
	return nil
}

func TestAStoppedImportRemembersItsRowsWithoutNotes(t *testing.T) {
	t.Parallel()
	must.Succeed(t, olderMakesUp(t, func(c *historytest.Cluster, files ...string) {
		if _, err := Run(t.Context(), optionsFor(t, c, append(files, foreignExport)...)); err == nil {
			t.Fatal("the import didn't stop")
		}
	}))
}

func TestKnownBugAKilledImportForgetsItsRowsWithoutNotes(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "an older backup makes up for a killed import's part without notes", olderMakesUp(t, func(c *historytest.Cluster, files ...string) {
		killed := whileRestoring(t, c, optionsFor(t, c, files...))
		c.EditMap(func(m *cluster.Map) { m.Features = killed.Features })
	}))
}
