package source

import (
	"math"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
)

func TestParquetValuesAsText(t *testing.T) {
	for _, test := range []struct {
		column parquet.Node
		value  parquet.Value
		want   string
	}{
		{parquet.Int(32), parquet.Int32Value(-7), "-7"},
		{parquet.Uint(32), parquet.Int32Value(-1), "4294967295"},
		{parquet.Uint(64), parquet.Int64Value(-1), "18446744073709551615"},
		{parquet.Leaf(parquet.BooleanType), parquet.BooleanValue(true), "true"},
		{parquet.Leaf(parquet.FloatType), parquet.FloatValue(12.5), "12.5"},
		{parquet.Leaf(parquet.DoubleType), parquet.DoubleValue(4111111111111111), "4111111111111111"},
		{parquet.Leaf(parquet.DoubleType), parquet.DoubleValue(math.NaN()), ""},
		{parquet.Decimal(2, 9, parquet.Int32Type), parquet.Int32Value(1299), "12.99"},
		{parquet.Decimal(0, 4, parquet.FixedLenByteArrayType(2)), parquet.FixedLenByteArrayValue([]byte{0xff, 0x00}), "-256"},
		{parquet.Decimal(10, 18, parquet.Int64Type), parquet.Int64Value(420_0000000000), "420"},
		{parquet.Decimal(3, 18, parquet.Int64Type), parquet.Int64Value(-42_500), "-42.5"},
		{parquet.Decimal(3, 18, parquet.Int64Type), parquet.Int64Value(0), "0"},
		{parquet.Leaf(parquet.FloatType), parquet.FloatValue(19.99), "19.99"},
		{parquet.UUID(), parquet.FixedLenByteArrayValue([]byte("0123456789abcdef")), "30313233-3435-3637-3839-616263646566"},
		{parquet.Date(), parquet.Int32Value(1), "1970-01-02"},
		{parquet.Timestamp(parquet.Nanosecond), parquet.Int64Value(1_500_000_000), "1970-01-01T00:00:01.5Z"},
		{parquet.TimestampAdjusted(parquet.Microsecond, false), parquet.Int64Value(1_500_000), "1970-01-01T00:00:01.500"},
		{parquet.Leaf(parquet.Int96Type), parquet.Int96Value(deprecated.Int96{0, 1, julianEpoch + 1}), "1970-01-02T00:00:04.294"},
	} {
		if got, err := rendererFor(test.column.Type(), 0)(nil, test.value); err != nil || string(got) != test.want {
			t.Errorf("%v: got %q, %v; want %q", test.column.Type(), got, err, test.want)
		}
	}
}
