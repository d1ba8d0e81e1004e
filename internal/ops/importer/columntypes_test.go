package importer

import (
	"reflect"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"example.com/velocity/internal/testing/must"
)

// cardOfType returns a Parquet file with one card, whose column has the given annotations.
func cardOfType(t *testing.T, card any, logical format.LogicalTypeValue, converted ...deprecated.ConvertedType) string {
	t.Helper()
	node := parquet.Optional(parquet.String())
	if _, isNumber := card.(int64); isNumber {
		node = parquet.Int(64)
	}
	return withFooter(parquetRow(t, "card", node, card), func(footer []byte) []byte {
		var f format.FileMetaData
		must.Succeed(t, thrift.Unmarshal(new(thrift.CompactProtocol), footer, &f))
		column := &f.Schema[1] // they are in the order of their names
		column.LogicalType.Value, column.ConvertedType.Valid = logical, len(converted) > 0
		if len(converted) > 0 {
			column.ConvertedType.V = converted[0]
		}
		return must.Get(thrift.Marshal(new(thrift.CompactProtocol), &f))
	})
}

func TestAParquetColumnWhoseBytesAreNotItsValuesIsRefused(t *testing.T) {
	storeNothing(t, map[string]valueCase{
		"JSON":            {content: cardOfType(t, `"tok"`, &format.JsonType{}), want: `"card" holds JSON`},
		"JSON, as of old": {content: cardOfType(t, `"tok"`, nil, deprecated.Json), want: `"card" holds JSON`},
		"BSON":            {content: cardOfType(t, "\x05\x00\x00\x00\x00", &format.BsonType{}), want: "holds BSON"},
		"a geometry":      {content: cardOfType(t, "\x01\x01", &format.GeometryType{}), want: "holds shapes"},
		"a geography":     {content: cardOfType(t, "\x01\x01", &format.GeographyType{}), want: "holds shapes"},
		"an interval":     {content: cardOfType(t, "\x01\x00", nil, deprecated.Interval), want: "holds intervals"},
		"a time of day":   {content: cardOfType(t, int64(5), nil, deprecated.TimeMicros), want: "holds times of day"},
	})
}

func TestAParquetColumnOfTextOrOfNullsLoads(t *testing.T) {
	for name, test := range map[string]valueCase{
		"an enum":        {content: cardOfType(t, "tok", &format.EnumType{}), want: line("a", `"card":"tok"`)},
		"plain bytes":    {content: cardOfType(t, "tok", nil), want: line("a", `"card":"tok"`)},
		"nulls, as JSON": {content: cardOfType(t, nil, &format.JsonType{}), want: line("a", "")},
	} {
		want, _ := load(t, test.want, Reading{})
		if got, messages := test.run(t); len(want) == 0 || messages != "" || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %d other events; %s", name, len(got), messages)
		}
	}
}
