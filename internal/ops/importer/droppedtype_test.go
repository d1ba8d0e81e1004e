package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/ops/export"
	"example.com/velocity/internal/testing/must"
)

func TestAnExportWithADroppedTypeCompletesARestore(t *testing.T) {
	const kept = "fields: {card: key}\nfeatures:\n  - {name: auths, events: auth, by: card, window: 30d}\n"
	rows := "id,type,time,card\na,auth," + stamp + ",c\nl,login," + stamp + ",c\n"
	source := startWith(t, kept+"  - {name: logins, events: login, by: card, window: 1h}")
	must.Get(Run(t.Context(), optionsFor(t, source, rows)))
	for _, format := range []export.Format{export.JSONLines, export.Parquet} {
		restored := startWith(t, kept+"  - {name: misspelt, events: logon, by: card, window: 1h}")
		o := optionsFor(t, restored, exported(t, source, export.Options{Format: format}))
		o.Complete, o.Reading.IgnoreTypes = true, []string{"login"}
		report, err := Run(t.Context(), o)
		whole := restored.Map.Features.Feature("auths").Whole(time.Now().UnixMilli())
		if err != nil || report.Totals != (Totals{Rows: 2, Loaded: 1, DroppedType: 1}) || !whole {
			t.Errorf("%s: got %+v, %v, and whole is %t", format, report.Totals, err, whole)
		}
		if restored.Map.Features.Feature("misspelt").Whole(time.Now().UnixMilli()) {
			t.Errorf("%s: a feature on a type that the source lacked doesn't wait", format)
		}
	}
	if report := must.Get(Run(t.Context(), optionsFor(t, startWith(t, kept), rows))); report.Rejected != 1 {
		t.Errorf("a raw row of an unknown type gave %+v", report.Totals)
	}
}

func TestARestoreWithoutOneOfItsTypesIsPartial(t *testing.T) {
	const kept = "fields: {card: key}\nfeatures:\n  - {name: auths, events: auth, by: card, window: 30d}\n"
	auth := "id,type,time,card\na,auth," + stamp + ",c\n"
	source, restored := startWith(t, kept+"  - {name: logins, events: login, by: card, window: 30d}"), startWith(t, kept)
	must.Get(Run(t.Context(), optionsFor(t, source, auth+"l,login,"+stamp+",c\n")))
	report := must.Get(Run(t.Context(), optionsFor(t, restored, exported(t, source, export.Options{Format: export.JSONLines}))))
	if report.Rejected != 1 || !strings.Contains(report.Examples[0], "--ignore-type login") {
		t.Errorf("the restore gave %+v", report)
	}
	since := optionsFor(t, restored, auth)
	since.Complete = true
	if _, err := Run(t.Context(), since); !errors.Is(err, errPartialRestore) {
		t.Errorf("the events since gave %v", err)
	}
}
