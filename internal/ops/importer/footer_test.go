package importer

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// eventsOf returns the events of a file, unless reading it reports a problem.
func eventsOf(r *run, path string) (events []intake.Event, _ error) {
	file, err := (&source.Input{Path: path}).Open(r.Reading.Source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for reader := newRowReader(r); ; {
		batch, err := file.Next()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		reader.begin(batch)
		for _, row := range batch.Rows() {
			e, _, err := reader.read(&row)
			if err != nil {
				return nil, err
			}
			events = append(events, intake.Event{ID: e.ID, Type: e.Type, Time: e.Time.UTC(), Fields: slices.Clone(e.Fields)})
		}
	}
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestNoFlippedBitInAFooterLosesRowsOrTakesGigabytes(t *testing.T) {
	needs.FullRun(t)
	c := historytest.Start(t, "secret")
	c.Map.Features = must.Get(featurefile.Parse("features", []byte(
		"fields: {card: key, amount: integer}\nfeatures: [{name: spend, events: auth, by: card, window: 1d, sum: amount}]")))
	o := optionsFor(t, c, line("a", `"amount":5`)+line("b", `"card":"c"`)+line("c", `"card":"d","amount":7`))
	must.Get(Run(t.Context(), o))
	var out strings.Builder
	must.Get(export.Events(t.Context(), &out, export.Options{Client: c.Client, Format: export.Parquet}))
	backup, path := []byte(out.String()), filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(path, backup, 0o600); err != nil {
		t.Fatal(err)
	}
	r := must.Get(prepare(t.Context(), o))
	want, end := must.Get(eventsOf(r, path)), len(backup)-8
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for at := end - int(binary.LittleEndian.Uint32(backup[end:])); at < end+4; at++ {
		for bit := range 8 {
			must.Get(file.WriteAt([]byte{backup[at] ^ 1<<bit}, int64(at)))
			before := allocated()
			if got, err := eventsOf(r, path); err == nil && !reflect.DeepEqual(got, want) {
				t.Errorf("bit %d of byte %d gives %d other events: %v", bit, at, len(got), got)
			}
			if took := allocated() - before; took > 100<<20 {
				t.Fatalf("bit %d of byte %d takes %d MiB", bit, at, took>>20)
			}
		}
		must.Get(file.WriteAt(backup[at:at+1], int64(at)))
	}
}
