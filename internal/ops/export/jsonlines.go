package export

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"io"
	"strconv"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// TimeLayout is how exports spell times, which are in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// lines writes each row as the JSON that appendRow makes of it.
type lines[Row any] struct {
	out       *bufio.Writer
	appendRow func(dst []byte, row Row) []byte
}

func newLines[Row any](out io.Writer, appendRow func([]byte, Row) []byte) encoder[Row] {
	return lines[Row]{bufio.NewWriterSize(out, 256<<10), appendRow}
}

func (l lines[Row]) write(row Row) error {
	_, err := l.out.Write(append(l.appendRow(l.out.AvailableBuffer(), row), '\n'))
	return err
}

func (l lines[Row]) close() error { return l.out.Flush() }

func newEventLines(out io.Writer, m *cluster.Map, arrived bool) encoder[eventRow] {
	return newLines(out, func(dst []byte, row eventRow) []byte {
		if dst = append(dst, '{'); row.event != nil {
			dst = appendEvent(dst, m.Features, row.event)
		}
		if arrived && row.event != nil {
			dst = append(appendTime(append(dst, `"arrived":`...), arrivalOf(row.event)), ',')
			if isImported(row.event) {
				dst = append(dst, `"imported":true,`...)
			}
		}
		dst = appendText(append(dst, `"hashed":`...), m.Fingerprint)
		if row.note != nil {
			dst = appendText(append(dst, `,"export_note":`...), row.note)
		}
		return append(dst, '}')
	})
}

// appendEvent appends an event's members, and a comma.
func appendEvent(dst []byte, defs *feature.Set, e *event.Event) []byte {
	dst = appendText(append(dst, `"id":`...), e.ID())
	dst = appendText(append(dst, `,"type":`...), defs.Types[e.Type])
	dst = appendTime(append(dst, `,"time":`...), e.Time)
	dst = append(dst, `,"fields":{`...)
	separator := ""
	for number, field := range defs.Fields {
		if e.Present().Has(uint8(number)) {
			dst = append(appendText(append(dst, separator...), field.Name), ':')
			dst, separator = appendField(dst, e, uint8(number)), ","
		}
	}
	return append(dst, "},"...)
}

func newBucketLines(out io.Writer) encoder[bucketRow] {
	return newLines(out, func(dst []byte, b bucketRow) []byte {
		dst = appendText(append(dst, `{"feature":`...), b.Feature)
		dst = appendText(append(dst, `,"key":`...), b.Key)
		dst = appendTime(append(dst, `,"start":`...), b.Start)
		if b.Value == nil {
			return append(dst, `,"value":null}`...)
		}
		return append(strconv.AppendInt(append(dst, `,"value":`...), *b.Value, 10), '}')
	})
}

func appendField(dst []byte, e *event.Event, field uint8) []byte {
	switch {
	case e.Identifiers.Has(field):
		return append(appendHash(append(dst, '"'), e.Identifier(field)), '"')
	case e.Integers.Has(field):
		return strconv.AppendInt(dst, e.Integer(field), 10)
	default:
		return appendText(dst, e.Label(field))
	}
}

func appendHash(dst []byte, h event.Hash) []byte {
	var raw [event.HashSize]byte
	return hex.AppendEncode(dst, h.Append(raw[:0]))
}

func appendTime(dst []byte, unixMilli int64) []byte {
	return append(time.UnixMilli(unixMilli).UTC().AppendFormat(append(dst, '"'), TimeLayout), '"')
}

// appendText appends a JSON string, and leaves any that needs escaping to encoding/json.
func appendText[T []byte | string](dst []byte, text T) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(string(text)) // a string always encodes
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), text...), '"')
}
