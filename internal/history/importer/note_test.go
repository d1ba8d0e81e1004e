package importer

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/cluster/control"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/feature/featurefile"
	"example.com/velocity/internal/history/export"
	"example.com/velocity/internal/history/historytest"
)

func backUp(t *testing.T, c *historytest.Cluster, format export.Format) string {
	t.Helper()
	var backup strings.Builder
	if _, err := Run(t.Context(), optionsFor(t, c, sampleJSON)); err != nil {
		t.Fatal(err)
	}
	if _, err := export.Events(t.Context(), &backup, export.Options{Client: c.Client, Format: format}); err != nil {
		t.Fatal(err)
	}
	return backup.String()
}

func TestAWindowThatIsLongerThanTheBackupWaits(t *testing.T) {
	for _, expired := range []bool{false, true} {
		source, restored := historytest.Start(t, "secret"), historytest.Start(t, "secret")
		source.Expired = func() bool { return expired }
		defs, err := featurefile.Parse("features", []byte(`
fields: {card: key, email: email, amount: integer}
features:
  - {name: same, events: [auth, login], by: [email], window: 30d}
  - {name: longer, events: [auth], by: [card], window: 40d}
`))
		if err != nil {
			t.Fatal(err)
		}
		restored.Map.Features = defs
		if _, err := Run(t.Context(), optionsFor(t, restored, backUp(t, source, export.JSONLines))); err != nil {
			t.Fatal(err)
		}
		now, same, longer := time.Now().UnixMilli(), restored.Map.Features.Feature("same"), restored.Map.Features.Feature("longer")
		if !same.Whole(now) || longer.Whole(now) == expired || !longer.Whole(now+10*feature.Day) {
			t.Errorf("with expired %v, the features are %+v and %+v", expired, same, longer)
		}
	}
}

func TestABackupCarriesAsManyTombstonesAsAClusterTakes(t *testing.T) {
	var tombstones event.TombstoneList
	for i := range control.MaxTombstones {
		tombstones = append(tombstones, event.TombstoneList{}.With(event.Tombstone{Mark: event.Hash{Hi: uint64(i)}, At: 1})...)
	}
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		source, restored := historytest.Start(t, "secret"), historytest.Start(t, "secret")
		source.Map.Tombstones = tombstones
		report, err := Run(t.Context(), optionsFor(t, restored, backUp(t, source, format)))
		if err != nil || report.Loaded != 2 || string(restored.Map.Tombstones) != string(tombstones) {
			t.Errorf("%s: got %+v, %v, and %d tombstones", format, report.Totals, err, restored.Map.Tombstones.Len())
		}
	}
}

func TestABadNoteStopsTheImport(t *testing.T) {
	ours := historytest.Start(t, "secret").Map.Fingerprint
	for want, members := range map[string]string{
		"is damaged":    `"hashed":"` + ours + `","export_note":"{"`,
		"in the future": `"hashed":"` + ours + `","export_note":"{\"types\":{\"auth\":99999999999999}}"`,
		"is hashed":     `"export_note":"{}"`,
	} {
		if _, messages := load(t, `{"id":"a","type":"auth","time":"`+stamp+`",`+members+"}", Reading{}); !strings.Contains(messages, want) {
			t.Errorf("want a message with %q, got %q", want, messages)
		}
	}
}
