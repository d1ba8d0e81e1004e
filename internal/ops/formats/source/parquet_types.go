package source

import (
	"fmt"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// checkType refuses a column whose values would pass for strings or numbers that live events don't send.
// One that has only nulls may be of any type: DuckDB calls it JSON.
func checkType(footer *format.FileMetaData, index int, leaf *format.SchemaElement) error {
	what := unreadType(leaf)
	for _, group := range footer.RowGroups {
		if chunk := &group.Columns[index].MetaData; what != "" && chunk.Statistics.NullCount != chunk.NumValues {
			return fmt.Errorf("holds %s; export it as text, a decimal or an integer", what)
		}
	}
	return nil
}

// unreadType describes a column's type, unless that is one of those which are read.
func unreadType(leaf *format.SchemaElement) string {
	logical := leaf.LogicalType.Value
	if logical == nil && leaf.ConvertedType.Valid { // all that older writers give
		switch leaf.ConvertedType.V {
		case deprecated.Json:
			logical = &format.JsonType{}
		case deprecated.Bson:
			logical = &format.BsonType{}
		case deprecated.TimeMillis, deprecated.TimeMicros:
			logical = &format.TimeType{}
		case deprecated.Interval:
			return "intervals"
		}
	}
	switch logical.(type) {
	case nil, *format.StringType, *format.EnumType, *format.UUIDType, *format.IntType, *format.DecimalType,
		*format.DateType, *format.TimestampType, *format.NullType:
		return ""
	case *format.JsonType:
		return "JSON, whose strings have quotes, as when a column of mixed types was converted"
	case *format.BsonType:
		return "BSON"
	case *format.Float16Type:
		return "16-bit floats, which keep three digits"
	case *format.TimeType:
		return "times of day"
	case *format.GeometryType, *format.GeographyType:
		return "shapes"
	}
	return "values of an unknown type"
}
