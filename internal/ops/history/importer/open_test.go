package importer

import (
	"errors"
	"fmt"
	"os"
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

func TestAnErasureFollowsItsFieldToAnotherName(t *testing.T) {
	t.Parallel()
	source := startWithRows(t, 1)
	before := exported(t, source, export.Options{Format: export.Parquet})
	mark := source.Hasher.Marker().MarkIn("card", source.Hasher.Identifier([]byte("c0")))
	source.Map.Tombstones = event.TombstoneList{}.With(event.Tombstone{Mark: mark, At: time.Now().UnixMilli()})
	after := exported(t, source, export.Options{Format: export.Parquet})
	erasedAs := func(field string) bool {
		restored := historytest.Start(t, "secret")
		o := optionsFor(t, restored, after, before)
		o.Reading.Source.Rename = map[string]string{"card": field, field: "card"}
		if report, err := Run(t.Context(), o); err != nil || report.Loaded != 2 || restored.Map.Tombstones.Len() != 1 {
			t.Fatalf("got %+v, %v, and %d tombstones", report, err, restored.Map.Tombstones.Len())
		}
		erasures := event.NewErasures(restored.Hasher.Marker(), restored.Map.Tombstones, restored.Map.Features.FieldNames())
		var e event.Event
		must.Succeed(t, e.Decode(restored.Log()[0]))
		erasures.Scrub(&e)
		number, _ := restored.Map.Features.FieldNumber(field)
		return !e.Present().Has(number)
	}
	if !erasedAs("card") {
		t.Fatal("the card isn't erased under its own name")
	}
	var broken error
	if !erasedAs("device") {
		broken = errors.New("the restored cluster has the tombstone, and keeps the identifier")
	}
	knownbug.Shows(t, "an erasure misses a field that is loaded under another name", broken)
}

func TestRowsFromAPipeLoadBeforeItEnds(t *testing.T) {
	t.Parallel()
	const rows = 20_000 // several batches
	c := historytest.Start(t, "secret")
	pipe, writer, err := os.Pipe()
	must.Succeed(t, err)
	defer pipe.Close()
	o := optionsFor(t, c)
	o.Files = []string{fmt.Sprint("/dev/fd/", pipe.Fd())}
	var broken error
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		defer writer.Close()
		_, _ = writer.WriteString(manyRows(rows)) // the report tells
		for end := time.Now().Add(time.Second); len(c.Log()) == 0 && time.Now().Before(end); {
			time.Sleep(10 * time.Millisecond)
		}
		if len(c.Log()) == 0 {
			broken = errors.New("no row was stored while the pipe was open")
		}
	}()
	if report, err := Run(t.Context(), o); err != nil || report.Loaded != rows {
		t.Fatalf("got %+v, %v", report, err)
	}
	<-checked
	knownbug.Shows(t, "an import waits for the end of its pipe", broken)
}
