package importer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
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
	for _, partial := range []string{lines[0], lines[2]} {
		c := historytest.Start(t, "secret")
		for _, backup := range []string{partial, older, "", newer} {
			o := optionsFor(t, c, backup)
			o.Empty = EmptyIsBackup
			must.Get(Run(t.Context(), o))
			since := optionsFor(t, c, sampleCSV, backup)
			since.Complete, since.Empty = true, EmptyIsBackup
			if backup == partial {
				since.Files = since.Files[:1]
			}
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

// whileRestoring restores a backup, and returns the map as it was while the rows were stored. An import that is killed leaves that one.
func whileRestoring(t *testing.T, c *historytest.Cluster, o Options) *cluster.Map {
	t.Helper()
	var during atomic.Pointer[cluster.Map]
	var inTurn sync.Mutex // or one chunk's map could replace the later one of another
	c.Fault = func(cluster.NodeID) error {
		inTurn.Lock()
		defer inTurn.Unlock()
		view, err := c.Client.Cluster(t.Context(), current.ToRead)
		during.Store(view.Map)
		return err
	}
	must.Get(Run(t.Context(), o))
	c.Fault = func(cluster.NodeID) error { return nil }
	return during.Load()
}

func minuteIsWholeTomorrow(m *cluster.Map) bool {
	return m.Features.Feature("card_auths_1m").Whole(time.Now().UnixMilli() + feature.Day)
}

// The import may be frozen, or unable to change the map during an outage or a backfill.
func TestARestoreFlagsHoweverLongItIsSilent(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	during := whileRestoring(t, c, optionsFor(t, c, exported(t, startWithRows(t, 1), export.Options{})))
	if minuteIsWholeTomorrow(during) || !minuteIsWholeTomorrow(c.Map) {
		t.Errorf("the gap ends while it runs: %v, and after it: %v", minuteIsWholeTomorrow(during), minuteIsWholeTomorrow(c.Map))
	}
	now := time.Now().UnixMilli() + feature.Day
	if lacks := during.Features.Gaps(now, false); lacks.Types["auth"] < now {
		t.Errorf("an export meanwhile would note only %v", lacks)
	}
}

func TestTheGapOfAKilledRestoreLastsUntilItIsMadeUpFor(t *testing.T) {
	t.Parallel()
	whole, c := exported(t, startWithRows(t, 3), export.Options{}), historytest.Start(t, "secret")
	lines := strings.SplitAfter(whole, "\n")
	part := optionsFor(t, c, lines[0])
	killed := whileRestoring(t, c, part)
	run := func(o Options) func() { return func() { must.Get(Run(t.Context(), o)) } }
	for name, then := range map[string]struct {
		do   func()
		ends bool
	}{
		"the same command": {run(part), true},
		"the whole backup": {run(optionsFor(t, c, whole)), true},
		"accept-loss":      {func() { must.Get(c.Client.TakeNote(t.Context(), control.Note{}, killed.Features.Version)) }, true},
		"another part":     {run(optionsFor(t, c, lines[2])), false}, // which may as well run beside the first
		"other records":    {run(optionsFor(t, c, sampleCSV)), false},
	} {
		c.EditMap(func(m *cluster.Map) { m.Features = killed.Features })
		if then.do(); minuteIsWholeTomorrow(c.Map) != then.ends {
			t.Errorf("after %s, the gap has an end: %v", name, !then.ends)
		}
	}
}

func TestARateDoesNotDelayARestoresGap(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	o := optionsFor(t, c, exported(t, startWithRows(t, 1000), export.Options{}))
	o.Rate = 1
	ctx, stop := context.WithTimeout(t.Context(), time.Minute) // long before its one batch is due
	var running sync.WaitGroup
	running.Go(func() { _, _ = Run(ctx, o) })
	for !waits(t, c) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil || len(c.Log()) > 0 {
		t.Errorf("got %v, and %d events are stored", ctx.Err(), len(c.Log()))
	}
	stop()
	running.Wait()
}

func TestABackupAnywhereInTheInputFlagsTheRowsBeforeIt(t *testing.T) {
	t.Parallel()
	backup := exported(t, startWithRows(t, 1), export.Options{})
	records := strings.Repeat(`{"id":"a","type":"auth","time":"`+stamp+`"}`+"\n", 20_000) // more than a batch
	for _, scale := range []map[string]int{nil, {"amount": 0}} {
		for name, files := range map[string]func(*historytest.Cluster) []string{
			"in a pipe": func(c *historytest.Cluster) []string {
				return append(optionsFor(t, c, sampleCSV, foreignExport).Files, pipeOf(t, backup))
			},
			"joined on": func(c *historytest.Cluster) []string {
				return optionsFor(t, c, sampleCSV, foreignExport, records+backup).Files
			},
		} {
			c := historytest.Start(t, "secret")
			o := optionsFor(t, c)
			o.Files, o.Reading.Scale = files(c), scale // it stops before the backup's turn
			if report, err := Run(t.Context(), o); err == nil || report.Loaded == 0 || !waits(t, c) {
				t.Errorf("%s, with the scale %v: got %+v, %v, and the hour waits: %v", name, scale, report.Totals, err, waits(t, c))
			}
		}
	}
}

// Such a part may be of any backup that was made before it came.
func TestAnOlderBackupDoesNotMakeUpForAPartWithoutNotes(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	source.Ahead = -2 * time.Minute
	older := exported(t, source, export.Options{})
	source.Ahead = -time.Minute
	newer := exported(t, source, export.Options{})
	source.Ahead = 2 * time.Minute
	later, middle := exported(t, source, export.Options{}), strings.SplitAfter(newer, "\n")[1]
	for _, partial := range [][]string{{middle}, {older, middle}, {older + middle}} {
		for _, remedy := range []string{newer, later} {
			c := historytest.Start(t, "secret")
			complete := func(files ...string) error {
				o := optionsFor(t, c, append(files, sampleCSV)...)
				o.Complete, o.Empty = true, EmptyIsBackup
				_, err := Run(t.Context(), o)
				return err
			}
			must.Get(Run(t.Context(), optionsFor(t, c, partial...)))
			must.Get(Run(t.Context(), optionsFor(t, c, older)))
			for _, files := range [][]string{nil, {""}} {
				if err := complete(files...); !errors.Is(err, errPartialRestore) || !waits(t, c) {
					t.Fatalf("after %q and an older backup, got %v, and the hour waits: %v", partial, err, waits(t, c))
				}
			}
			must.Succeed(t, complete(remedy))
			if waits(t, c) {
				t.Errorf("after %q, the gap stays", partial)
			}
		}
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
	passed := time.Duration(region.DatedAhead)*time.Millisecond + time.Minute + 2*time.Second // the gap, the window and its bucket
	for ahead, want := range map[time.Duration]bool{0: false, passed: true} {
		restored.Ahead = ahead
		view := must.Get(restored.Client.Cluster(t.Context(), current.ToRead))
		if whole := view.Map.Features.Feature("card_auths_1m").Whole(view.Clock.Millis()); whole != want || !waits(t, restored) {
			t.Errorf("%s after the restore, the minute is whole: %v, and the hour waits: %v", ahead, whole, waits(t, restored))
		}
	}
}

func TestACompleteImportWaitsForTheChangeThatAnInterruptedRestoreLeft(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	c.EditMap(func(m *cluster.Map) { m.Upcoming = m.Features.Fencing() })
	o := optionsFor(t, c, sampleCSV)
	o.Complete, o.Patience = true, time.Minute
	var calls atomic.Int32
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		switch calls.Add(1) {
		case 2:
			c.EditMap(func(m *cluster.Map) { m.Features, m.Upcoming = m.Upcoming, nil })
		case 3:
			c.EditMap(func(m *cluster.Map) { m.Features = m.Features.Backfilled(0, time.Now().UnixMilli()) })
		}
		return c.Client.Call(ctx, addr, method, path, body)
	}
	if report, err := Run(t.Context(), o); err != nil || report.Loaded == 0 {
		t.Errorf("got %+v, %v", report, err)
	}
}
