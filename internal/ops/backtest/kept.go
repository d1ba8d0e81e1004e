package backtest

import (
	"encoding/binary"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

// appendKept encodes the values that a row hands on to the output. They travel with its id.
func appendKept(dst []byte, values []source.Kept) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(values)))
	for _, value := range values {
		dst = codec.AppendBytes(codec.AppendBool(dst, value.Literal), []byte(strings.ToValidUTF8(value.Text, "\uFFFD")))
	}
	return dst
}

// A keptValue is a source.Kept that points into its encoding.
type keptValue struct {
	literal bool
	text    []byte // empty for no value
}

func (v keptValue) appendJSON(dst []byte) []byte {
	switch {
	case len(v.text) == 0:
		return append(dst, "null"...)
	case v.literal:
		return append(dst, v.text...)
	}
	dst, _ = jsontext.AppendQuote(dst, v.text) // it is UTF-8
	return dst
}

// cell returns the value for CSV, where a spreadsheet must not take it for a formula. A negative number is none.
func (v keptValue) cell() string {
	if value := jsontext.Value(v.text); value.Kind() == '0' && value.IsValid() {
		return string(v.text)
	}
	return spelling.AsText(string(v.text))
}

// readKept decodes what appendKept wrote, and returns the bytes after it.
func readKept(encoded []byte, room []keptValue) (values []keptValue, rest []byte) {
	in, values := codec.NewReader(encoded), room[:0]
	for range in.Uvarint() {
		values = append(values, keptValue{in.Bool(), in.Bytes()})
	}
	return values, encoded[len(encoded)-in.Len():]
}
