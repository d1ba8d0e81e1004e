package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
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

func TestAKilledImportRemembersItsRowsWithoutNotes(t *testing.T) {
	t.Parallel()
	must.Succeed(t, olderMakesUp(t, func(c *historytest.Cluster, files ...string) { kill(t, c, files...) }))
}

// kill leaves the map as it was before the last note of an import.
func kill(t *testing.T, c *historytest.Cluster, files ...string) {
	t.Helper()
	killed := whileRestoring(t, c, optionsFor(t, c, files...))
	c.EditMap(func(m *cluster.Map) { m.Features = killed.Features })
}

// The part is stored, but the ledger never gets past the file before it.
func TestAStoppedImportRemembersThePartThatOvertookAnotherFile(t *testing.T) {
	t.Parallel()
	must.Succeed(t, olderMakesUp(t, func(c *historytest.Cluster, files ...string) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		o := optionsFor(t, c, files...)
		o.Client.Call = func(call context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
			if !strings.Contains(path, "events?fingerprint") {
				return c.Client.Call(call, addr, method, path, body)
			}
			chunk := must.Get(io.ReadAll(body))
			if bytes.Contains(chunk, []byte("e0")) && bytes.Contains(chunk, []byte("e1")) && bytes.Contains(chunk, []byte("e2")) {
				<-call.Done()
				return nil, call.Err()
			}
			defer stop()
			return c.Client.Call(call, addr, method, path, bytes.NewReader(chunk))
		}
		if _, err := Run(ctx, o); !errors.Is(err, errInterrupted) || len(c.Log()) != 1 {
			t.Fatalf("got %v, with %d events stored", err, len(c.Log()))
		}
	}))
}

func TestASplitBackupThatAddsUpLeavesNothingFlagged(t *testing.T) {
	t.Parallel()
	parts, c := strings.SplitAfterN(exported(t, startWithRows(t, 3), export.Options{}), "\n", 3), historytest.Start(t, "secret")
	must.Get(Run(t.Context(), optionsFor(t, c, parts...)))
	since := optionsFor(t, c, sampleCSV)
	since.Complete = true
	if _, err := Run(t.Context(), since); err != nil || waits(t, c) {
		t.Errorf("got %v, and the hour waits: %v", err, waits(t, c))
	}
}

// Joined on below an older backup's first row, the later rows seem to be that one's until their times are looked at.
func TestABackupThatEndsBeforeARestoredRowMakesUpForNothing(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 3)
	source.Ahead = -2 * time.Minute
	older := exported(t, source, export.Options{})
	source.Ahead = 0
	ahead := time.Now().Add(50 * time.Second).UTC().Format(time.RFC3339)
	must.Get(Run(t.Context(), optionsFor(t, source, strings.ReplaceAll(manyRows(30), stamp, ahead))))
	newer := strings.SplitAfter(exported(t, source, export.Options{}), "\n")
	joined := strings.SplitAfter(older, "\n")[0] + strings.Join(newer[1:len(newer)-2], "")
	for _, killed := range []bool{false, true} {
		c := historytest.Start(t, "secret")
		if killed {
			kill(t, c, joined)
		} else {
			must.Get(Run(t.Context(), optionsFor(t, c, joined)))
		}
		o := optionsFor(t, c, older, sampleCSV)
		o.Complete = true
		if _, err := Run(t.Context(), o); !errors.Is(err, errPartialRestore) || !waits(t, c) {
			t.Errorf("killed: %v. Got %v, and the hour waits: %v", killed, err, waits(t, c))
		}
	}
}

// Each batch has a later row than the last, which the cluster must be told of.
func TestABackfillHoldsBackNoRowsOfARestoreThatHasBegun(t *testing.T) {
	t.Parallel()
	source, c := startWithRows(t, 3), historytest.Start(t, "secret")
	ahead := time.Now().Add(50 * time.Second).UTC().Format(time.RFC3339)
	must.Get(Run(t.Context(), optionsFor(t, source, strings.ReplaceAll(manyRows(30), stamp, ahead))))
	rows := strings.SplitAfter(exported(t, source, export.Options{}), "\n")
	early := slices.IndexFunc(rows, func(row string) bool {
		return !strings.Contains(row, ahead[:19]) && !strings.Contains(row, "export_note")
	})
	late := slices.IndexFunc(rows, func(row string) bool {
		return strings.Contains(row, ahead[:19]) && !strings.Contains(row, "export_note")
	})
	o := optionsFor(t, c, rows[early], rows[late])
	backfill := func(runs bool) {
		c.EditMap(func(m *cluster.Map) {
			if m.Features = m.Features.Fencing(); !runs {
				m.Features = m.Features.Backfilled(0, time.Now().UnixMilli())
			}
		})
	}
	var begin sync.Once
	o.Client.Call = func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
		response, err := c.Client.Call(ctx, addr, method, path, body)
		if strings.HasSuffix(path, "note") {
			begin.Do(func() { backfill(true) })
		}
		return response, err
	}
	var chunks atomic.Int32
	c.Fault = func(cluster.NodeID) error {
		if chunks.Add(1) == 2 {
			backfill(false)
		}
		return nil
	}
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != 2 {
		t.Errorf("got %+v, %v", report.Totals, err)
	}
}
