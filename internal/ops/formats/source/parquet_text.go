package source

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const (
	zonelessLayout = "2006-01-02T15:04:05.000"
	julianEpoch    = 2440588 // the Julian day of 1970-01-01
	secondsInDay   = 24 * 60 * 60
)

var errRounded = errors.New("the number is too large for its floating-point column to hold exactly; export it as text, a decimal or an integer")

// A renderer appends a Parquet value as the text that a request would carry.
type renderer func(dst []byte, v parquet.Value) ([]byte, error)

func logicalType(t parquet.Type) format.LogicalTypeValue {
	if t.LogicalType() == nil {
		return nil
	}
	return t.LogicalType().Value
}

func formOf(t parquet.Type) Form {
	_, isDecimal := logicalType(t).(*format.DecimalType)
	switch kind := t.Kind(); {
	case isDecimal || kind == parquet.Float || kind == parquet.Double:
		return Number
	case kind == parquet.Int32 || kind == parquet.Int64:
		return Whole
	}
	return String
}

// rendererFor is given the decimal places to which a floating-point number must be exact.
func rendererFor(t parquet.Type, places int) renderer {
	switch t.Kind() {
	case parquet.Float:
		return floatRenderer(32, 1<<24, places)
	case parquet.Double:
		return floatRenderer(64, 1<<53, places)
	}
	switch logical := logicalType(t).(type) {
	case *format.TimestampType:
		return timestampRenderer(logical)
	case *format.DecimalType:
		return decimalRenderer(int(logical.Scale))
	case *format.DateType:
		return renderDate
	case *format.UUIDType:
		return renderUUID
	case *format.IntType:
		if !logical.IsSigned {
			return renderUnsigned
		}
	}
	return renderPlain
}

func renderPlain(dst []byte, v parquet.Value) ([]byte, error) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(dst, v.Boolean()), nil
	case parquet.Int32:
		return strconv.AppendInt(dst, int64(v.Int32()), 10), nil
	case parquet.Int64:
		return strconv.AppendInt(dst, v.Int64(), 10), nil
	case parquet.Int96: // the old timestamp, whose zone depends on the program that wrote it
		words := v.Int96()
		at := time.Unix((int64(words[2])-julianEpoch)*secondsInDay, int64(words[1])<<32|int64(words[0]))
		return at.UTC().AppendFormat(dst, zonelessLayout), nil
	default:
		return append(dst, v.ByteArray()...), nil
	}
}

// floatRenderer serves data frames, which turn a column of integers into floats as soon as one is missing.
func floatRenderer(bits int, exactBelow float64, places int) renderer {
	exactBelow /= math.Exp2(math.Ceil(math.Log2(math.Pow10(places)))) // the bits that the places take
	return func(dst []byte, v parquet.Value) (_ []byte, err error) {
		f := v.Double()
		if bits == 32 {
			f = float64(v.Float())
		}
		switch {
		case math.IsNaN(f):
			return dst, nil
		case f == 0: // whatever its sign
			return append(dst, '0'), nil
		case math.Abs(f) >= exactBelow:
			err = errRounded
		}
		return strconv.AppendFloat(dst, f, 'f', -1, bits), err
	}
}

func renderUnsigned(dst []byte, v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(dst, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(dst, v.Uint64(), 10), nil
}

func renderDate(dst []byte, v parquet.Value) ([]byte, error) {
	return time.Unix(int64(v.Int32())*secondsInDay, 0).UTC().AppendFormat(dst, time.DateOnly), nil
}

func renderUUID(dst []byte, v parquet.Value) ([]byte, error) {
	b := v.ByteArray()
	return fmt.Appendf(dst, "%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:]), nil
}

func timestampRenderer(t *format.TimestampType) renderer {
	unit := t.Unit.Value.Duration()
	perSecond, layout := int64(time.Second/unit), zonelessLayout
	if t.IsAdjustedToUTC {
		layout = time.RFC3339Nano
	}
	return func(dst []byte, v parquet.Value) ([]byte, error) {
		return time.Unix(v.Int64()/perSecond, v.Int64()%perSecond*int64(unit)).UTC().AppendFormat(dst, layout), nil
	}
}

// decimalRenderer writes no zeros at the end of a fraction, since the column's scale is no part of the value.
func decimalRenderer(scale int) renderer {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return func(dst []byte, v parquet.Value) ([]byte, error) {
		text := new(big.Rat).SetFrac(unscaled(v), divisor).FloatString(scale)
		if scale > 0 {
			text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		}
		return append(dst, text...), nil
	}
}

// unscaled reads a decimal's digits, which are an integer or big-endian two's complement bytes.
func unscaled(v parquet.Value) *big.Int {
	switch v.Kind() {
	case parquet.Int32:
		return big.NewInt(int64(v.Int32()))
	case parquet.Int64:
		return big.NewInt(v.Int64())
	default:
		b := v.ByteArray()
		n := new(big.Int).SetBytes(b)
		if len(b) > 0 && b[0] >= 0x80 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
		return n
	}
}
