package importer

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestLimitSomeMistakenFilesLoadWithoutAWord(t *testing.T) {
	t.Parallel()
	first := "id,type,time,card,device\na,auth," + stamp + ",c1,d1"
	second := "\nb,auth," + stamp + ","
	sound, paid := first+second+"007,d2\n", "id,type,time,card,amount\na,auth,"+stamp+",c1,"
	for mistake, file := range map[string]struct{ meant, mistaken string }{
		"a joined part has no header, and another order": {sound, first + second + "d2,007\n"},
		"only a later part has a title, which runs on":   {sound, first + "Report for March\nid,type,time,card,device" + second + "007,d2\n"},
		"a key has lost its leading zeros":               {sound, first + second + "7,d2\n"},
		"all amounts are whole dollars":                  {paid + "1200\n", paid + "12\n"},
		"a header with semicolons runs on from a cell":   {sound, first + "id;type;time" + second + "007,d2\n"},
		"a flipped bit changes a footer's scale":         {parquetWithScale(t, 0), parquetWithScale(t, 1)},
	} {
		meant, messages := load(t, file.meant, Reading{})
		if messages != "" {
			t.Fatal(messages)
		}
		var broken error
		if events, messages := load(t, file.mistaken, Reading{}); messages == "" && !reflect.DeepEqual(events, meant) {
			broken = errors.New("other events were stored")
		}
		knownbug.Limit(t, mistake, broken, "other events were stored")
	}
}

// parquetWithScale states its amounts' scale only once, as older writers do.
func parquetWithScale(t *testing.T, scale int32) string {
	var out strings.Builder
	must.Succeed(t, parquet.Write(&out, []frameRow{{ID: "a", Type: "auth", Time: anHourAgo, Email: "a@x.org", Amount: 1200}}))
	return withMetaData(t, out.String(), func(f *format.FileMetaData) {
		amount := &f.Schema[len(f.Schema)-1]
		amount.Scale.V, amount.LogicalType.Value = scale, nil
	})
}
