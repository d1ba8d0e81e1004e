package importer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/history/export"
	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// restoreAround backs up a cluster, has something happen to it, and restores the backup into another.
func restoreAround(t *testing.T, meanwhile func(source *historytest.Cluster)) (source, restored *historytest.Cluster) {
	t.Helper()
	source, restored = startWithRows(t, 1), historytest.Start(t, "secret")
	backup := exported(t, source, export.Options{})
	meanwhile(source)
	if _, err := Run(t.Context(), optionsFor(t, restored, backup)); err != nil {
		t.Fatal(err)
	}
	return source, restored
}

func TestAnErasureOutlastsARestoreFromAnEarlierBackup(t *testing.T) {
	t.Parallel()
	source, restored := restoreAround(t, func(source *historytest.Cluster) {
		source.Map.Tombstones = event.TombstoneList{}.With(event.Tombstone{Mark: event.Hash{Hi: 1}, At: time.Now().UnixMilli()})
	})
	var broken error
	if restored.Map.Tombstones.Len() < source.Map.Tombstones.Len() {
		broken = errors.New("the restored cluster has the events, and not the tombstone")
	}
	knownbug.Shows(t, "a restore undoes the erasures since its backup", broken)
}

func TestARestoredClusterFlagsWhatItsSourceTakesLater(t *testing.T) {
	t.Parallel()
	source, restored := restoreAround(t, func(*historytest.Cluster) {})
	source.Ahead = time.Hour
	later := time.Now().Add(source.Ahead)
	o := optionsFor(t, source, "id,type,time,card\nlater,auth,"+later.Format(time.RFC3339)+",c\n")
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != 1 {
		t.Fatalf("got %+v, %v", report, err)
	}
	var broken error
	if restored.Map.Features.Feature("card_auths_1m").Whole(later.UnixMilli() + feature.Second) {
		broken = errors.New("the restored cluster calls a window whole that lacks its source's event")
	}
	knownbug.Shows(t, "a restored cluster lacks what its source takes after the restore", broken)
}

// loadsWhileOpen reports whether any row with an amount is stored within some time, while its pipe stays open.
func loadsWhileOpen(t *testing.T, scale map[string]int, within time.Duration) (loaded bool) {
	t.Helper()
	const rows = 20_000 // several batches
	c := historytest.Start(t, "secret")
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	defer pipe.Close()
	o := optionsFor(t, c)
	o.Files = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}
	o.Reading.Scale = scale
	text := strings.NewReplacer("country", "amount", ",GB", ",500").Replace(manyRows(rows))
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		defer writer.Close()
		_, _ = writer.WriteString(text) // the report tells
		for end := time.Now().Add(within); len(c.Log()) == 0 && time.Now().Before(end); {
			time.Sleep(10 * time.Millisecond)
		}
		loaded = len(c.Log()) > 0
	}()
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != rows {
		t.Fatalf("got %+v, %v", report, err)
	}
	<-checked
	return loaded
}

func TestRowsFromAPipeLoadBeforeItEnds(t *testing.T) {
	t.Parallel()
	if !loadsWhileOpen(t, map[string]int{"amount": 0}, time.Minute) {
		t.Error("with a scale, no row was stored while the pipe was open")
	}
	var broken error
	if !loadsWhileOpen(t, nil, time.Second) {
		broken = errors.New("no row was stored while the pipe was open")
	}
	knownbug.Shows(t, "an import waits for the end of its pipe", broken)
}
