package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func exportedLines(t *testing.T, c *historytest.Cluster) []string {
	t.Helper()
	return slices.Collect(strings.Lines(exported(t, c, export.Options{})))
}

// complete imports some files and later records with --complete.
func complete(t *testing.T, c *historytest.Cluster, files ...string) error {
	t.Helper()
	o := optionsFor(t, c, append(files, sampleCSV)...)
	o.Complete = true
	_, err := Run(t.Context(), o)
	if err != nil && !errors.Is(err, errPartialRestore) {
		t.Fatal(err)
	}
	return err
}

func TestAClustersOwnExportHidesNoOtherRows(t *testing.T) {
	t.Parallel()
	part := exportedLines(t, startWithRows(t, 6))[2]
	for name, files := range map[string]func(own []string) []string{
		"before them":           func(own []string) []string { return []string{strings.Join(own, ""), part} },
		"after them":            func(own []string) []string { return []string{part, strings.Join(own, "")} },
		"joined to them":        func(own []string) []string { return []string{strings.Join(own, "") + part} },
		"cut short":             func(own []string) []string { return []string{own[0], part} },
		"of an earlier release": func(own []string) []string { return []string{totals.ReplaceAllString(own[0], ""), part} },
		"empty":                 nil,
	} {
		c, early := historytest.Start(t, "secret"), new(atomic.Int64)
		inputs := []string{exported(t, c, export.Options{Format: export.Parquet}), part}
		if files != nil {
			c = startWithRows(t, 3)
			inputs = files(exportedLines(t, c))
		}
		c.Fault = func(cluster.NodeID) error {
			if !waits(t, c) {
				early.Add(1)
			}
			return nil
		}
		must.Get(Run(t.Context(), optionsFor(t, c, inputs...)))
		if early.Load() > 0 || complete(t, c) == nil || !waits(t, c) {
			t.Errorf("with an export that is %s, %d chunks came before the gap, and the hour waits: %v", name, early.Load(), waits(t, c))
		}
	}
}

func TestOtherRowsAreNoticedInAPipeOrInPlaceOfOwnOnes(t *testing.T) {
	t.Parallel()
	other := strings.Replace(exportedLines(t, startWithRows(t, 3))[1], `"id":"e`, `"id":"other`, 1)
	for _, piped := range []bool{false, true} {
		c := startWithRows(t, 3)
		own := exportedLines(t, c)
		o := optionsFor(t, c, own[0], other, own[2])
		if piped {
			o.Files = []string{pipeOf(t, strings.Join(own, "")+other)}
		}
		if must.Get(Run(t.Context(), o)); complete(t, c) == nil || !waits(t, c) {
			t.Errorf("piped: %v; the hour waits: %v", piped, waits(t, c))
		}
	}
}

func TestAnOwnExportHidesNoRowsWhoseFingerprintIsInTheirFolder(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	before, own := c.Map.Features, exported(t, c, export.Options{})
	part := filepath.Join(t.TempDir(), "hashed="+c.Map.Fingerprint, "part.csv")
	must.Succeed(t, os.Mkdir(filepath.Dir(part), 0o700))
	must.Succeed(t, os.WriteFile(part, []byte("id,type,time\nother,auth,"+stamp+"\n"), 0o600))
	c.Fault = func(cluster.NodeID) error {
		if !waits(t, c) {
			t.Error("a chunk came before the gap")
		}
		return nil
	}
	for _, place := range []int{0, 1} {
		c.EditMap(func(m *cluster.Map) { m.Features = before })
		o := optionsFor(t, c, own)
		o.Files = slices.Insert(o.Files, place, part)
		if report := must.Get(Run(t.Context(), o)); report.Loaded != 4 || !waits(t, c) {
			t.Errorf("got %+v, and the hour waits: %v", report, waits(t, c))
		}
	}
}

func TestRowsThatAreAddedToAnOwnExportAfterTheSurveyMakeItARestore(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	own := exportedLines(t, c)
	o := optionsFor(t, c, strings.Join(own, ""))
	var grow sync.Once
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if strings.Contains(path, "log-end") { // this is asked between the survey and the loading
			grow.Do(func() { _ = os.WriteFile(o.Files[0], []byte(strings.Join(own, "")+own[1]), 0o600) })
		}
		return c.Client.Call(ctx, addr, method, path, body)
	}
	if report := must.Get(Run(t.Context(), o)); report.Loaded != 4 || !waits(t, c) {
		t.Errorf("got %+v, and the hour waits: %v", report, waits(t, c))
	}
}

func TestAClustersOwnExportInPartsIsNoRestore(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	own := exportedLines(t, c)
	for _, parts := range [][]string{own, {own[1], own[2], own[0]}, {own[0] + own[1], own[2]}, {own[1] + own[2], own[0]}} {
		if must.Get(Run(t.Context(), optionsFor(t, c, parts...))); waits(t, c) {
			t.Fatalf("the hour waits after %q", parts)
		}
	}
}

func TestRejectedRowsDoNotMakeAnOwnExportARestore(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	own := strings.Replace(exported(t, c, export.Options{}), `"card":`, `"dropped":`, 1)
	if report := must.Get(Run(t.Context(), optionsFor(t, c, own))); report.Rejected != 1 || waits(t, c) {
		t.Errorf("got %+v, and the hour waits: %v", report, waits(t, c))
	}
}

func TestAnOwnExportIsCheckedAlsoFarIntoAPipe(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 20_000) // more than a batch
	own := exportedLines(t, c)
	before, whole := c.Map.Features, strings.Join(own, "")
	records := strings.Repeat(`{"id":"a","type":"auth","time":"`+stamp+`"}`+"\n", len(own))
	for name, pipe := range map[string]string{
		"whole":         whole,
		"with another":  strings.Replace(whole, `"id":"e19990"`, `"id":"other"`, 1),
		"after records": records + own[0] + own[1],
	} {
		c.EditMap(func(m *cluster.Map) { m.Features = before })
		o := optionsFor(t, c)
		o.Files, o.Reading.Scale = []string{pipeOf(t, pipe)}, map[string]int{"amount": 0}
		if report := must.Get(Run(t.Context(), o)); report.Loaded != int64(strings.Count(pipe, "\n")) || waits(t, c) == (pipe == whole) {
			t.Errorf("%s: got %+v, and the hour waits: %v", name, report, waits(t, c))
		}
	}
}

func TestKnownBugAWholeOwnExportLeavesTheGapOfItsPart(t *testing.T) {
	t.Parallel()
	c := startWithRows(t, 3)
	own := exportedLines(t, c)
	must.Get(Run(t.Context(), optionsFor(t, c, own[1])))
	knownbug.Shows(t, "a cluster's own rows without their note leave a gap that no import closes", complete(t, c, strings.Join(own, "")), "its backup wasn't shown to be whole")
}

func TestASplitOwnExportDoesNotOutdateTheBackupBesideIt(t *testing.T) {
	t.Parallel()
	source, c := startWithRows(t, 3), historytest.Start(t, "secret")
	source.Ahead = -time.Minute
	backup := exported(t, source, export.Options{})
	later := strings.ReplaceAll(manyRows(20_000), stamp, time.Now().UTC().Format(time.RFC3339)) // more than a batch
	must.Get(Run(t.Context(), optionsFor(t, c, later)))
	own := exportedLines(t, c)
	must.Succeed(t, complete(t, c, backup, strings.Join(own, "")))
	must.Succeed(t, complete(t, c, backup, own[0], strings.Join(own[1:], "")))
}

// stopAtItsFirstNote runs an import until it has announced its restore.
func stopAtItsFirstNote(t *testing.T, o Options) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	client := o.Client
	o.Client.Call = func(call context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		if strings.HasSuffix(path, "note") {
			note := must.Get(io.ReadAll(body))
			if body = bytes.NewReader(note); bytes.Contains(note, []byte(`"restore":"begun"`)) {
				defer stop()
			}
		}
		return client.Call(call, addr, method, path, body)
	}
	if _, err := Run(ctx, o); !errors.Is(err, errInterrupted) {
		t.Fatalf("got %v", err)
	}
}

func TestASplitBackupThatAddsUpAfterAStopLeavesNothingFlagged(t *testing.T) {
	t.Parallel()
	rows := exportedLines(t, startWithRows(t, 3))
	for _, killed := range []bool{false, true} {
		for _, resume := range []bool{false, true} {
			c := historytest.Start(t, "secret")
			o := optionsFor(t, c, rows...)
			if killed {
				left := whileRestoring(t, c, o)
				c.EditMap(func(m *cluster.Map) { m.Features = left.Features })
			} else {
				stopAtItsFirstNote(t, o)
			}
			o.Resume = resume
			if must.Get(Run(t.Context(), o)); complete(t, c) != nil || waits(t, c) {
				t.Errorf("killed: %v, resumed: %v; the hour waits: %v", killed, resume, waits(t, c))
			}
		}
	}
}

func TestASplitBackupThatAddsUpAfterAStopWithinAPartLeavesNothingFlagged(t *testing.T) {
	t.Parallel()
	rows, c := exportedLines(t, startWithRows(t, 20_000)), historytest.Start(t, "secret") // more than a batch
	o := optionsFor(t, c, rows[0], strings.Join(rows[1:], ""))
	stopAtItsFirstNote(t, o)
	o.Resume = true
	if report := must.Get(Run(t.Context(), o)); report.PartialBackup != "" {
		t.Fatal(report.PartialBackup)
	}
	if err := complete(t, c); err != nil || waits(t, c) {
		t.Errorf("got %v, and the hour waits: %v", err, waits(t, c))
	}
}

// The files keep their names, and the first rows of each.
func TestOtherFilesDoNotTakeBackTheFlagsOfAStoppedRestore(t *testing.T) {
	t.Parallel()
	rows, c := exportedLines(t, startWithRows(t, 20_000)), historytest.Start(t, "secret")
	other := strings.Replace(rows[1], `"id":"e`, `"id":"other`, 1)
	o := optionsFor(t, c, strings.Join(rows, "")+other)
	stopAtItsFirstNote(t, o)
	must.Succeed(t, os.WriteFile(o.Files[0], []byte(strings.Join(rows, "")), 0o600))
	if must.Get(Run(t.Context(), o)); complete(t, c) == nil || !waits(t, c) {
		t.Errorf("the hour waits: %v", waits(t, c))
	}
}

// notQuiteOlderBackups returns files that have a note without totals, and aren't the whole backup of that note.
func notQuiteOlderBackups(t *testing.T) map[string]string {
	t.Helper()
	source := startWithRows(t, 3)
	older := totals.ReplaceAllString(exported(t, source, export.Options{}), "")
	must.Get(Run(t.Context(), optionsFor(t, source, manyRows(30))))
	selection := strings.ReplaceAll(exported(t, source, export.Options{IDPrefix: "e1"}), `,\"selection\":true`, "")
	return map[string]string{
		"joined to another's rows": older + strings.Join(exportedLines(t, source)[1:10], ""),
		"cut short":                strings.SplitAfter(older, "\n")[0],
		"a selection":              totals.ReplaceAllString(selection, ""),
	}
}

func TestABackupWithoutTotalsVouchesForNoRowsThatAreJoinedToIt(t *testing.T) {
	t.Parallel()
	for name, backup := range notQuiteOlderBackups(t) {
		c := historytest.Start(t, "secret")
		if report := must.Get(Run(t.Context(), optionsFor(t, c, backup))); !report.UncheckedBackup || complete(t, c) == nil || !waits(t, c) {
			t.Errorf("%s: got %+v, and the hour waits: %v", name, report, waits(t, c))
		}
	}
}

func TestCompleteRefusesABackupWithoutTotalsOfItsContent(t *testing.T) {
	t.Parallel()
	backups, whole := notQuiteOlderBackups(t), exported(t, startWithRows(t, 3), export.Options{})
	backups["whole"], backups["with totals of ids and times"] = totals.ReplaceAllString(whole, ""), contentTotals.ReplaceAllString(whole, "")
	backups["whose totals were taken out"] = strings.Replace(backups["whole"], `"export_note":"{`, `"export_note":"{\"version\":2,`, 1)
	for name, backup := range backups {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, backup)
		o.Complete = true
		report, err := Run(t.Context(), o)
		if rows := strings.Count(backup, "\n"); len(c.Log()) != rows {
			t.Errorf("%s: %d of %d rows were stored", name, len(c.Log()), rows)
		}
		if !strings.Contains(fmt.Sprint(err), "accept-loss") || !report.UncheckedBackup || complete(t, c) == nil || !waits(t, c) {
			t.Errorf("%s: got %v, and the hour waits: %v", name, err, waits(t, c))
		}
	}
}

// An export is in the order of the log, so a newer one begins with an older one's rows.
func TestTheFirstPartOfANewerBackupDoesNotDateAnOlderOne(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	source.Ahead = -time.Minute
	older := exportedLines(t, source)
	source.Ahead = 0
	must.Get(Run(t.Context(), optionsFor(t, source, manyRows(6))))
	newer, rest := exportedLines(t, source), strings.Join(older[1:], "")
	another := exported(t, startWithRows(t, 2), export.Options{})
	for name, files := range map[string][]string{
		"in parts":                        {newer[0], rest},
		"joined":                          {newer[0] + rest},
		"beside another cluster's backup": {rest, another, newer[0]},
	} {
		c := historytest.Start(t, "secret")
		report := must.Get(Run(t.Context(), optionsFor(t, c, files...)))
		if !strings.Contains(report.PartialBackup, "same export") || complete(t, c) == nil || !waits(t, c) {
			t.Errorf("%s: got %+v, and the hour waits: %v", name, report, waits(t, c))
		}
		must.Succeed(t, complete(t, c, strings.Join(newer, ""), another))
	}
}

func TestTotalsCoverTheWholeOfEachRow(t *testing.T) {
	t.Parallel()
	from := historytest.Start(t, "secret")
	must.Get(Run(t.Context(), optionsFor(t, from, line("a", `"card":"c","amount":5,"country":"GB"`)+line("a", `"card":"d","amount":7,"country":"FR"`))))
	backup := exported(t, from, export.Options{})
	edited := func(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(backup) }
	withoutCards := regexp.MustCompile(`"card":"\w+",?`).ReplaceAllString(backup, "")
	for name, test := range map[string]struct {
		backup, ignore string
		whole          bool
	}{
		"without a field":                {backup: withoutCards},
		"and with another one ignored":   {backup: withoutCards, ignore: "country"},
		"with a field renamed":           {backup: edited(`"card":`, `"device":`)},
		"with another amount":            {backup: edited(`"amount":5`, `"amount":4`)},
		"with another label":             {backup: edited(`"GB"`, `"gb"`)},
		"with another type":              {backup: edited(`"type":"auth"`, `"type":"login"`)},
		"with a type that is undeclared": {backup: edited(`"type":"auth"`, `"type":"AUTH"`)},
		"with values swapped":            {backup: edited(`"amount":5`, `"amount":7`, `"amount":7`, `"amount":5`)},
		"as another tool writes it":      {backup: edited(`"amount":5`, `"email":null,"amount":5.0`), whole: true},
		"with a field ignored":           {backup: backup, ignore: "country", whole: true},
	} {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, test.backup)
		o.Reading.Source.Ignore = strings.Fields(test.ignore)
		report := must.Get(Run(t.Context(), o))
		if (report.PartialBackup == "") != test.whole || (complete(t, c) == nil) != test.whole || waits(t, c) == test.whole {
			t.Errorf("a backup %s gave %+v, and the hour waits: %v", name, report, waits(t, c))
		}
	}
}

func TestANoteOfALaterVersionIsRefused(t *testing.T) {
	t.Parallel()
	later := strings.ReplaceAll(exported(t, startWithRows(t, 3), export.Options{}), `version\":2`, `version\":4`)
	storeNothing(t, map[string]valueCase{"version 4": {content: later, want: "a later release"}})
}
