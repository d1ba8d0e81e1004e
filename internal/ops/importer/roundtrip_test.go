package importer

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/historytest"
)

func TestAnyEventThatIsAcknowledgedCanBeRestored(t *testing.T) {
	t.Parallel()
	labels := []string{"id", "time", "hashed", "export_note"}
	for len(labels) < event.MaxFields-1 {
		labels = append(labels, fmt.Sprint("l", len(labels)))
	}
	features := "fields: {amount: integer, " + strings.Join(labels, ": label, ") + ": label}\n" +
		"features: [{name: f, events: [auth], by: [l4], window: 1h}]"
	source, chunk := startWith(t, features), transfer.NewChunk(0)
	for i, text := range []string{
		strings.Repeat("\x01", intake.MaxValue), strings.Repeat("\x02", intake.MaxValue), strings.Repeat("\x03", intake.MaxValue),
		" ", " a ", "\r", "\n", "\x00", "\uFEFF", "\uFFFD", "NULL", "1.0", "1e99", `\"`, "\u2028<",
	} {
		e := intake.Event{ID: text[:min(len(text), intake.MaxID)], Type: "auth"}
		e.Fields = append(e.Fields, intake.Int("amount", []int64{math.MinInt64, math.MaxInt64}[i%2]))
		for _, name := range labels {
			e.Fields = append(e.Fields, intake.Text(name, text))
		}
		var request intake.Request
		if err := request.Record(source.Map.Features, source.Hasher, &e, time.Now().UnixMilli()); err != nil || len(request.Warnings) > 0 {
			t.Fatal(err, request.Warnings)
		}
		chunk.Add(request.Encoded)
	}
	if err := source.Client.Import(t.Context(), source.Map.Fingerprint, chunk); err != nil {
		t.Fatal(err)
	}
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		var backup strings.Builder
		if _, err := export.Events(t.Context(), &backup, export.Options{Client: source.Client, Format: format}); err != nil {
			t.Fatal(err)
		}
		restored := startWith(t, features)
		report, err := Run(t.Context(), optionsFor(t, restored, backup.String()))
		if err != nil || !reflect.DeepEqual(restored.Distinct(), source.Distinct()) {
			t.Errorf("%s: got %+v, %q, %v", format, report.Totals, report.Examples, err)
		}
	}
}

func TestNoOptionTakesAwayTheColumnsThatMarkAnExport(t *testing.T) {
	t.Parallel()
	origin := startWithRows(t, 3)
	backup := exported(t, origin, export.Options{Format: export.Parquet})
	for _, options := range []source.Options{
		{Ignore: []string{"hashed", "export_note"}},
		{Ignore: []string{"fields.hashed"}},
		{Ignore: []string{"export_note"}},
		{Ignore: []string{"export_note", "merchant"}, Rename: map[string]string{"hashed": "merchant"}},
	} {
		c := historytest.Start(t, "secret")
		o := optionsFor(t, c, backup)
		o.Reading.Source = options
		report, err := Run(t.Context(), o)
		if err != nil || report.PartialBackup != "" || !waits(t, c) || !slices.EqualFunc(c.Distinct(), origin.Distinct(), bytes.Equal) {
			t.Errorf("with %+v, got %+v, %v, and the hour waits: %v", options, report, err, waits(t, c))
		}
	}
	records := "id,type,time,hashed\na,auth," + stamp + ",true\n"
	if events, messages := load(t, records, Reading{Source: source.Options{Ignore: []string{"hashed"}}}); len(events) != 1 {
		t.Errorf("a column of that name in other records can't be ignored: %s", messages)
	}
}
