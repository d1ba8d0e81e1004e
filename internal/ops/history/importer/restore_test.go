package importer

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/export"
	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/ops/history/transfer"
	"example.com/velocity/internal/testing/must"
)

func TestARestoreFlagsBeforeTheFilesThatAreNamedFirst(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	for name, backup := range map[string]string{
		"JSON Lines": exported(t, source, export.Options{}), "Parquet": exported(t, source, export.Options{Format: export.Parquet}), "empty": "",
	} {
		restored := startWithRows(t, 1)
		for _, first := range []string{sampleCSV, exported(t, restored, export.Options{})} {
			before := restored.Map
			o := optionsFor(t, restored, first, foreignExport, backup) // it stops before the backup's turn
			o.Empty = EmptyIsBackup
			if report, err := Run(t.Context(), o); err == nil || report.Loaded == 0 || !waits(t, restored) {
				t.Errorf("%s: got %+v, %v, and the hour waits: %v", name, report.Totals, err, waits(t, restored))
			}
			restored.EditMap(func(m *cluster.Map) { m.Features = before.Features })
		}
	}
}

func TestAnOlderBackupDoesNotMakeUpForAPartialOne(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	source.Ahead = -3 * time.Hour
	older := exported(t, source, export.Options{})
	source.Ahead = 0
	newer := exported(t, source, export.Options{})
	lines := strings.SplitAfter(newer, "\n")
	for _, partial := range lines[:3] {
		c := historytest.Start(t, "secret")
		since := optionsFor(t, c, sampleCSV)
		since.Complete = true
		for _, backup := range []string{partial, older, "", newer} {
			o := optionsFor(t, c, backup)
			o.Empty = EmptyIsBackup
			must.Get(Run(t.Context(), o))
			if _, err := Run(t.Context(), since); errors.Is(err, errPartialRestore) == (backup == newer) || waits(t, c) == (backup == newer) {
				t.Fatalf("after %s and then %s, got %v, and the hour waits: %v", partial, backup, err, waits(t, c))
			}
		}
	}
}

// minuteFrom returns the time from which a minute's window lacks nothing.
func minuteFrom(t *testing.T, c *historytest.Cluster) int64 {
	t.Helper()
	view, err := c.Client.Cluster(t.Context(), current.ToRead)
	if err != nil {
		t.Error(err)
		return 0
	}
	return view.Map.Features.Feature("card_auths_1m").WholeFrom
}

func TestARestoreMovesItsGapOnWhileItRuns(t *testing.T) {
	t.Parallel()
	restored, moved := historytest.Start(t, "secret"), new(atomic.Bool)
	restored.Fault = func(cluster.NodeID) error { // the rows wait for the gap to move
		first := minuteFrom(t, restored)
		for end := time.Now().Add(20 * time.Second); !moved.Load() && time.Now().Before(end); time.Sleep(time.Millisecond) {
			moved.CompareAndSwap(false, minuteFrom(t, restored) > first)
		}
		return nil
	}
	o := optionsFor(t, restored, exported(t, startWithRows(t, 1), export.Options{}))
	o.Complete, o.renewEvery = true, 5*time.Millisecond
	if _, err := Run(t.Context(), o); err != nil || !moved.Load() || waits(t, restored) {
		t.Errorf("got %v; the gap moved: %v, and is still there: %v", err, moved.Load(), waits(t, restored))
	}
}

func TestTheGapOfARestoreThatStopsLastsUntilThen(t *testing.T) {
	t.Parallel()
	restored, first := historytest.Start(t, "secret"), new(atomic.Int64)
	restored.Fault = func(cluster.NodeID) error {
		first.Store(minuteFrom(t, restored))
		time.Sleep(5 * time.Millisecond)
		return nil
	}
	_, err := Run(t.Context(), optionsFor(t, restored, exported(t, startWithRows(t, 1), export.Options{}), foreignExport))
	if last := minuteFrom(t, restored); err == nil || first.Load() == 0 || last <= first.Load() {
		t.Errorf("got %v, and the gap's end went from %d to %d", err, first.Load(), last)
	}
}

func TestTheGapOfARestoreEndsByItself(t *testing.T) {
	t.Parallel()
	source, restored := startWithRows(t, 1), historytest.Start(t, "secret")
	source.Ahead = -time.Minute
	must.Get(Run(t.Context(), optionsFor(t, restored, exported(t, source, export.Options{}))))
	passed := time.Duration(transfer.DatedAhead)*time.Millisecond + time.Minute + 2*time.Second // the gap, the window and its bucket
	for ahead, want := range map[time.Duration]bool{0: false, passed: true} {
		restored.Ahead = ahead
		view := must.Get(restored.Client.Cluster(t.Context(), current.ToRead))
		if whole := view.Map.Features.Feature("card_auths_1m").Whole(view.Clock.Millis()); whole != want || !waits(t, restored) {
			t.Errorf("%s after the restore, the minute is whole: %v, and the hour waits: %v", ahead, whole, waits(t, restored))
		}
	}
}
