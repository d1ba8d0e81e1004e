package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

func backUp(t *testing.T, c *historytest.Cluster, format export.Format) string {
	t.Helper()
	if _, err := Run(t.Context(), optionsFor(t, c, sampleJSON)); err != nil {
		t.Fatal(err)
	}
	return exported(t, c, export.Options{Format: format})
}

func TestAWindowThatIsLongerThanTheBackupWaits(t *testing.T) {
	for _, expired := range []bool{false, true} {
		source := historytest.Start(t, "secret")
		source.Expired = func() bool { return expired }
		restored := startWith(t, `
fields: {card: key, email: email, amount: integer}
features:
  - {name: same, events: [auth, login], by: [email], window: 30d}
  - {name: longer, events: [auth], by: [card], window: 40d}
`)
		o := optionsFor(t, restored, backUp(t, source, export.JSONLines))
		o.Complete = true
		if _, err := Run(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		now, same, longer := time.Now().UnixMilli(), restored.Map.Features.Feature("same"), restored.Map.Features.Feature("longer")
		if !same.Whole(now) || longer.Whole(now) == expired || longer.Whole(now+18*feature.Day) == expired || !longer.Whole(now+20*feature.Day) {
			t.Errorf("with expired %v, the features are %+v and %+v", expired, same, longer)
		}
	}
}

func startWith(t *testing.T, features string) *historytest.Cluster {
	t.Helper()
	c := historytest.Start(t, "secret")
	defs, err := featurefile.Parse("features", []byte(features))
	if err != nil {
		t.Fatal(err)
	}
	c.Map.Features = defs
	return c
}

func TestAFeatureThatTheBackupCannotFillWaits(t *testing.T) {
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		restored := startWith(t, `
fields: {card: key, email: email, amount: integer, shop: key, device: key, account: email}
features:
  - {name: same, events: [auth, login], by: [email], window: 30d}
  - {name: new_field, events: [auth], by: [shop], window: 1h}
  - {name: ignored, events: [auth], by: [device], window: 1h}
  - {name: other_kind, events: [auth], by: [account], window: 1h}
  - {name: new_type, events: [refund], by: [card], window: 1h}
`)
		o := optionsFor(t, restored, backUp(t, historytest.Start(t, "secret"), format))
		o.Reading.Source.Ignore = []string{"device", "merchant", "ip", "country"}
		o.Complete = true
		if _, err := Run(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		now := time.Now().UnixMilli()
		for _, f := range restored.Map.Features.Features {
			if f.Whole(now) != (f.Name == "same") || !f.Whole(now+2*feature.Hour) {
				t.Errorf("%s: %+v", format, f)
			}
		}
	}
}

// expiredRow is older than the cluster's longest window, its bucket and its id memory together.
func expiredRow() string {
	return fmt.Sprintf("id,type,time\nold,auth,%d\n", time.Now().UnixMilli()-90*feature.Day)
}

// foreignExport stops an import once its turn comes.
var foreignExport = "id,type,time,hashed\na,auth," + stamp + ",another-secret\n"

func lacksAuths(c *historytest.Cluster) bool {
	return c.Map.Features.Gaps(time.Now().UnixMilli(), false).Types["auth"] != 0
}

func TestAnImportThatStopsNotesWhatItHasLeftOut(t *testing.T) {
	c := historytest.Start(t, "secret")
	report, err := Run(t.Context(), optionsFor(t, c, expiredRow(), foreignExport))
	if err == nil || report.Expired != 1 || !lacksAuths(c) {
		t.Errorf("got %+v, %v, and %+v", report.Totals, err, c.Map.Features.Additions)
	}
}

func TestARestoreThatStopsLeavesTheGapSinceTheBackup(t *testing.T) {
	restored := historytest.Start(t, "secret")
	o := optionsFor(t, restored, backUp(t, historytest.Start(t, "secret"), export.JSONLines), foreignExport)
	o.Complete = true
	if _, err := Run(t.Context(), o); err == nil || restored.Map.Features.Feature("card_auths_1h").Whole(time.Now().UnixMilli()) {
		t.Errorf("got %v, and %+v", err, restored.Map.Features.Additions)
	}
}

func TestAnImportWithoutRowsCompletesNothing(t *testing.T) {
	c := historytest.Start(t, "secret")
	if _, err := Run(t.Context(), optionsFor(t, c, expiredRow())); err != nil {
		t.Fatal(err)
	}
	o := optionsFor(t, c, "")
	o.Complete = true
	if _, err := Run(t.Context(), o); !errors.Is(err, errNothingToComplete) || !lacksAuths(c) {
		t.Errorf("got %v, and %+v", err, c.Map.Features.Additions)
	}
}

func TestARestoreGetsPastEventsOfADroppedType(t *testing.T) {
	c := historytest.Start(t, "secret")
	row := `{"id":"a","type":"%s","time":"` + stamp + `","hashed":"` + c.Map.Fingerprint + `"}` + "\n"
	backup := strings.Repeat(fmt.Sprintf(row, "refund"), 3*hopeless) + fmt.Sprintf(row, "auth")
	if report, err := Run(t.Context(), optionsFor(t, c, backup)); err != nil || report.Loaded != 1 {
		t.Errorf("got %+v, %v", report.Totals, err)
	}
}

func TestABackupCarriesMoreTombstonesThanAnyOtherRowHasRoomFor(t *testing.T) {
	var tombstones event.TombstoneList
	for i := range 60_000 {
		tombstones = append(tombstones, event.TombstoneList{}.With(event.Tombstone{Mark: event.Hash{Hi: uint64(i)}, At: 1})...)
	}
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		source, restored := historytest.Start(t, "secret"), historytest.Start(t, "secret")
		source.Map.SetTombstones(event.Sequence{}.With(tombstones))
		report, err := Run(t.Context(), optionsFor(t, restored, backUp(t, source, format)))
		if err != nil || report.Loaded != 2 || restored.Map.Erased != source.Map.Erased {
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

func TestAnErasureFollowsItsFieldToAnotherName(t *testing.T) {
	t.Parallel()
	source := historytest.Start(t, "secret")
	source.Map.Features = must.Get(featurefile.Parse("features.yaml", []byte(`
fields: {card: key, ip: ip, country: label}
features: [{name: auths, events: [auth], by: [card], window: 1h}]`)))
	must.Get(Run(t.Context(), optionsFor(t, source, manyRows(1))))
	before := exported(t, source, export.Options{Format: export.Parquet})
	mark := source.Hasher.Marker().MarkIn("card", source.Hasher.Identifier([]byte("c0")))
	source.Map.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{Mark: mark, At: time.Now().UnixMilli()})))
	after := exported(t, source, export.Options{Format: export.Parquet})
	erasedAs := func(field string) bool {
		restored := historytest.Start(t, "secret")
		o := optionsFor(t, restored, after, before)
		o.Reading.Source.Rename = map[string]string{"card": field}
		if report, err := Run(t.Context(), o); err != nil || report.Loaded != 2 {
			t.Fatalf("got %+v, %v, and %d tombstones", report, err, restored.Map.Tombstones.Len())
		}
		erasures := restored.Map.Tombstones.Erasures(restored.Hasher.Marker(), 0, restored.Map.Features.ForTombstones())
		var e event.Event
		must.Succeed(t, e.Decode(restored.Log()[0]))
		erasures.Scrub(&e)
		number, _ := restored.Map.Features.FieldNumber(field)
		return !e.Present().Has(number)
	}
	for _, field := range []string{"card", "device"} {
		if !erasedAs(field) {
			t.Errorf("the card isn't erased as %s", field)
		}
	}
}

func TestAColumnDoesNotTakeTheNameOfAFieldThatMayHaveErasures(t *testing.T) {
	t.Parallel()
	source, restored := startWithRows(t, 1), historytest.Start(t, "secret")
	mark := source.Hasher.Marker().MarkIn("device", source.Hasher.Identifier([]byte("c0")))
	source.Map.SetTombstones(event.Sequence{}.With(event.TombstoneList{}.With(event.Tombstone{Mark: mark, At: time.Now().UnixMilli()})))
	o := optionsFor(t, restored, exported(t, source, export.Options{Format: export.Parquet}))
	o.Reading.Source.Rename = map[string]string{"card": "device", "device": "card"}
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "a name that the export doesn't have") || restored.Map.Tombstones.Len() > 0 {
		t.Errorf("got %v, and %d tombstones", err, restored.Map.Tombstones.Len())
	}
}

func TestAFieldWhoseColumnIsLoadedUnderAnotherNameWaits(t *testing.T) {
	t.Parallel()
	source, restored := startWithRows(t, 1), historytest.Start(t, "secret")
	o := optionsFor(t, restored, exported(t, source, export.Options{Format: export.Parquet}))
	o.Complete, o.Reading.Source.Rename = true, map[string]string{"card": "device", "device": "merchant"}
	o.Reading.Source.Ignore = []string{"merchant"}
	if _, err := Run(t.Context(), o); err != nil || !waits(t, restored) {
		t.Errorf("got %v, and the card's hour waits: %v", err, waits(t, restored))
	}
}

func TestAFieldThatTakesAnothersColumnIsNotWholeByItsOwnNote(t *testing.T) {
	t.Parallel()
	source, restored := startWithRows(t, 1), historytest.Start(t, "secret")
	now := time.Now().UnixMilli()
	source.Map.Features = source.Map.Features.WithGaps(missing.Gaps{Fields: missing.Times{"device": now}}, now)
	o := optionsFor(t, restored, exported(t, source, export.Options{Format: export.Parquet}))
	o.Complete, o.Reading.Source.Rename = true, map[string]string{"card": "device", "device": "card"}
	if _, err := Run(t.Context(), o); err != nil || !waits(t, restored) {
		t.Errorf("got %v, and the hour waits: %v", err, waits(t, restored))
	}
}
