package importer

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
)

func exported(t *testing.T, c *historytest.Cluster, o export.Options) string {
	t.Helper()
	var backup strings.Builder
	o.Client = c.Client
	if _, err := export.Events(t.Context(), &backup, o); err != nil {
		t.Fatal(err)
	}
	return backup.String()
}

func startWithRows(t *testing.T, rows int) *historytest.Cluster {
	t.Helper()
	c := historytest.Start(t, "secret")
	if _, err := Run(t.Context(), optionsFor(t, c, manyRows(rows))); err != nil {
		t.Fatal(err)
	}
	return c
}

// waits reports whether the cluster flags an hour's window.
func waits(t *testing.T, c *historytest.Cluster) bool {
	t.Helper()
	view, err := c.Client.Cluster(t.Context(), current.ToRead)
	if err != nil {
		t.Error(err)
		return false
	}
	return !view.Map.Features.Feature("card_auths_1h").Whole(view.Clock.Millis())
}

// totals are what notes of version 0 lack, and contentTotals what those of version 1 do.
var (
	totals        = regexp.MustCompile(`\\"version\\":2,|,\\"counted\\":true|,"export_note":"[^\n]*\\"total\\"[^\n]*"`)
	contentTotals = regexp.MustCompile(`\\"version\\":2,|,\\"content\\":[^}]*}`)
)

func TestOnlyAWholeBackupClosesItsGap(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 6)
	whole := exported(t, source, export.Options{})
	lines, older := slices.Collect(strings.Lines(whole)), totals.ReplaceAllString(whole, "")
	pick := func(numbers ...int) (text string) {
		for _, n := range numbers {
			text += lines[n]
		}
		return text
	}
	for name, c := range map[string]struct {
		files []string
		flaw  string
	}{
		"whole":                  {[]string{whole}, ""},
		"in both formats":        {[]string{whole, exported(t, source, export.Options{Format: export.Parquet})}, ""},
		"split and shuffled":     {[]string{pick(3, 1), pick(5, 2), pick(4, 0)}, ""},
		"of an earlier release":  {[]string{older}, "accept-loss"},
		"beside an earlier one":  {[]string{older, whole}, "accept-loss"},
		"without its end":        {[]string{pick(0, 1, 2)}, "last row is missing"},
		"cut, beside an earlier": {[]string{older, pick(0, 1, 2)}, "last row is missing"},
		"holed, beside another":  {[]string{older, pick(0, 1), pick(4, 5)}, "accept-loss"},
		"joined to an earlier":   {[]string{older + pick(0, 1, 4, 5)}, "earlier release"},
		"holed, of version 1":    {[]string{contentTotals.ReplaceAllString(pick(0, 1, 4, 5), "")}, "with 6 rows, and 4 came"},
		"without its start":      {[]string{pick(3, 4, 5)}, "with 6 rows, and 3 came"},
		"without its middle":     {[]string{pick(0, 1, 4, 5)}, "with 6 rows, and 4 came"},
		"without either end":     {[]string{pick(2, 3)}, "first and last rows are missing"},
		"with a wrong part":      {[]string{pick(0, 1), pick(2), pick(2), pick(4, 5)}, "their number is right"},
		"selected":               {[]string{exported(t, source, export.Options{IDPrefix: "e1"})}, "selection"},
	} {
		restored := historytest.Start(t, "secret")
		o := optionsFor(t, restored, c.files...)
		o.Complete = true
		report, err := Run(t.Context(), o)
		if partial := c.flaw != ""; waits(t, restored) != partial || (err != nil) != partial || partial && !strings.Contains(err.Error(), c.flaw) {
			t.Errorf("a backup that is %s gave %v, and the hour waits: %v", name, err, waits(t, restored))
		}
		if report.Loaded != report.Rows || len(restored.Log()) != int(report.Rows) {
			t.Errorf("of a backup that is %s, %d events were stored: %+v", name, len(restored.Log()), report)
		}
	}
}

func TestLaterRecordsDoNotCloseTheGapOfAPartialRestore(t *testing.T) {
	t.Parallel()
	whole, c := exported(t, startWithRows(t, 3), export.Options{}), historytest.Start(t, "secret")
	cut, _, _ := strings.Cut(whole, "\n")
	since := optionsFor(t, c, sampleCSV)
	since.Complete = true
	for _, backup := range []string{cut, strings.Replace(whole, `"card":`, `"undeclared":`, 1), whole} {
		if backup == whole {
			since.Files = append(since.Files, optionsFor(t, c, whole).Files...)
		}
		if report, err := Run(t.Context(), optionsFor(t, c, backup)); err != nil || (report.PartialBackup == "") != (backup == whole) {
			t.Fatalf("got %+v, %v", report, err)
		}
		if _, err := Run(t.Context(), since); (err == nil) != (backup == whole) || waits(t, c) == (backup == whole) {
			t.Errorf("after %d of %d bytes of a backup, got %v, and the hour waits: %v", len(backup), len(whole), err, waits(t, c))
		}
	}
}

func TestARestoreNotesItsGapBeforeItsFirstRow(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 20_000)
	lines := exported(t, source, export.Options{})
	first, rest, _ := strings.Cut(totals.ReplaceAllString(lines, ""), "\n")
	for name, backup := range map[string]string{
		"JSON Lines": lines, "Parquet": exported(t, source, export.Options{Format: export.Parquet}),
		"a late note": rest + first, "no note": rest,
	} {
		restored, early := historytest.Start(t, "secret"), new(atomic.Int64)
		restored.Fault = func(cluster.NodeID) error {
			if !waits(t, restored) {
				early.Add(1)
			}
			return nil
		}
		if _, err := Run(t.Context(), optionsFor(t, restored, backup)); err != nil || early.Load() > 0 {
			t.Errorf("with %s, %d chunks came before the gap: %v", name, early.Load(), err)
		}
	}
	first, rest, _ = strings.Cut(lines, "\n")
	if _, err := Run(t.Context(), optionsFor(t, source, rest+first)); err != nil || waits(t, source) {
		t.Errorf("a cluster took its own export with a late note for a restore: %v", err)
	}
}

func TestTheGapOfARestoreCoversEventsThatAreDatedAhead(t *testing.T) {
	t.Parallel()
	backup, restored := exported(t, startWithRows(t, 1), export.Options{}), historytest.Start(t, "secret")
	latest := time.Now().Add(limits.MaxFuture).UnixMilli() // that the source can have given an event
	if _, err := Run(t.Context(), optionsFor(t, restored, backup)); err != nil {
		t.Fatal(err)
	}
	for _, f := range restored.Map.Features.Features {
		if passed := time.Now().Add(2*limits.MaxFuture).UnixMilli() + f.Window + f.Bucket; f.WholeFrom <= latest || !f.Whole(passed) {
			t.Errorf("%s is whole from %d ms after the latest event that it may lack", f.Name, f.WholeFrom-latest)
		}
	}
}

func TestAPipeClosesNoGap(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	if _, err := Run(t.Context(), optionsFor(t, c, exported(t, startWithRows(t, 1), export.Options{}))); err != nil {
		t.Fatal(err)
	}
	pipe, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	_, err = writer.WriteString(manyRows(50))
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	o := optionsFor(t, c)
	o.Files, o.Complete = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}, true
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "to a file") || !waits(t, c) || len(c.Log()) != 1 {
		t.Errorf("got %v, with %d events stored", err, len(c.Log()))
	}
}

func TestTombstonesTravelWithoutAnEvent(t *testing.T) {
	t.Parallel()
	source := historytest.Start(t, "secret")
	source.Map.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{Mark: event.Hash{Hi: 1}, At: 1})))
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		restored := historytest.Start(t, "secret")
		report, err := Run(t.Context(), optionsFor(t, restored, exported(t, source, export.Options{Format: format})))
		if err != nil || report.Totals != (Totals{}) || restored.Map.Tombstones.Len() != 1 || !waits(t, restored) {
			t.Errorf("%s: got %+v, %v, and %d tombstones", format, report, err, restored.Map.Tombstones.Len())
		}
	}
}
