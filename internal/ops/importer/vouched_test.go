package importer

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/testing/must"
)

const countsDeclines = "fields: {declined: label}\nfeatures: [{name: n, events: auth, by: declined, window: 1h, where: {declined: true}}]"

func TestAVouchedBooleanIsReadOrRejected(t *testing.T) {
	t.Parallel()
	const row, line = "id,type,time,declined\na,auth,NOW,", `{"id":"a","type":"auth","time":"NOW","declined":`
	for text, known := range map[string]bool{row + "tRUE": true, line + "1.0}": true, line + "true}": true, row + "WAHR": false, line + "-1}": false} {
		events, _, err := scanEvents(t.Context(), countsDeclines, fileWith(t, text), Reading{AsBoolean: []string{"declined"}})
		if known && (err != nil || string(events[0].Label(0)) != "true") || !known && !strings.Contains(fmt.Sprint(err), "--as-boolean") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func parquetOf[T any](t *testing.T, row T) string {
	path := filepath.Join(t.TempDir(), "row.parquet")
	must.Succeed(t, parquet.WriteFile(path, []T{row}))
	return path
}

func TestAKnownBooleanIsReadInParquetUnlessItIsAnExport(t *testing.T) {
	t.Parallel()
	type row[T any] struct {
		ID, Type, Time string
		Declined       T
	}
	type exported struct{ ID, Type, Time, Declined, Hashed string }
	for path, want := range map[string]string{
		parquetOf(t, row[int32]{"a", "auth", stamp, 1}):                        "true",
		parquetOf(t, row[string]{"a", "auth", stamp, "True"}):                  "true",
		parquetOf(t, exported{"a", "auth", stamp, "True", "9d2c41e07b65f3a8"}): "True",
	} {
		events, _, err := scanEvents(t.Context(), countsDeclines, []string{path}, Reading{Source: source.Options{Ignore: []string{"export_note"}}})
		if must.Succeed(t, err); string(events[0].Label(0)) != want {
			t.Errorf("got %s, want %s", events[0].Label(0), want)
		}
	}
}
