package driver

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

// A replyDecoder reads HTTP replies without allocating. After the first error, its steps do nothing.
type replyDecoder struct {
	names  names
	source bytes.Buffer
	json   jsontext.Decoder
	err    error
}

var trusting = jsontext.AllowDuplicateNames(true) // looking for them would double the time

func (d *replyDecoder) start(body []byte) {
	d.source, d.err = *bytes.NewBuffer(body), nil
	d.json.Reset(&d.source, trusting)
}

func (d *replyDecoder) single(body []byte, reply *traffic.Reply) error {
	d.start(body)
	d.reply(reply)
	return d.err
}

func (d *replyDecoder) batch(body []byte, batch []*Exchange) error {
	d.start(body)
	d.expect('{')
	if string(d.text()) != "results" {
		return fmt.Errorf("a batch got no results: %.200s", body)
	}
	d.expect('[')
	for _, x := range batch {
		d.reply(&x.Reply)
	}
	d.expect(']')
	return d.err
}

func (d *replyDecoder) reply(reply *traffic.Reply) {
	d.names.reset(reply)
	for d.expect('{'); d.more(); {
		switch string(d.text()) {
		case "outcome":
			reply.Outcome = word(d.text(), answer.Stored, answer.Unknown, answer.Refused)
		case "duplicate":
			reply.Duplicate = string(d.value()) == "true"
		case "as_of":
			var asOf time.Time
			d.fail(asOf.UnmarshalText(d.text()))
			reply.AsOf = asOf.UnixMilli()
		case "features":
			for d.expect('{'); d.more(); {
				i, known := d.names[string(d.text())]
				if value := d.feature(); known {
					reply.Values[i] = value
				}
			}
		case "error":
			reply.Err = fmt.Errorf("HTTP error %s", d.value())
		default:
			d.value()
		}
	}
}

func (d *replyDecoder) feature() (value answer.Value) {
	for d.expect('{'); d.more(); {
		switch string(d.text()) {
		case "status":
			value.Status = word(d.text(), answer.OK, answer.Stale, answer.Unavailable)
		case "reason":
			value.Reason = word(d.text(), answer.Timeout, answer.Overloaded, answer.NoMajority)
		case "value":
			if literal := d.value(); string(literal) != "null" {
				var err error
				value.Value, err = strconv.ParseInt(string(literal), 10, 64)
				d.fail(err)
			}
		default:
			d.value()
		}
	}
	return value
}

func (d *replyDecoder) fail(err error) {
	if d.err == nil && err != nil {
		d.err = fmt.Errorf("malformed HTTP reply: %w", err)
	}
}

func (d *replyDecoder) expect(kind jsontext.Kind) {
	token, err := d.json.ReadToken()
	d.fail(err)
	if token.Kind() != kind {
		d.fail(fmt.Errorf("expected %v", kind))
	}
}

// more reports whether the current object has another member, and otherwise leaves it.
func (d *replyDecoder) more() bool {
	if d.err == nil && d.json.PeekKind() != '}' {
		return true
	}
	d.expect('}')
	return false
}

// value returns the next value as it was written. It is valid until the next step.
func (d *replyDecoder) value() []byte {
	value, err := d.json.ReadValue()
	d.fail(err)
	return value
}

// text returns the next string. None of those that matter here has escapes.
func (d *replyDecoder) text() []byte {
	if value := d.value(); len(value) >= 2 {
		return value[1 : len(value)-1]
	}
	return nil
}

// word converts text, without allocating if it is one of the common ones.
func word[T ~string](text []byte, common ...T) T {
	for _, w := range common {
		if string(text) == string(w) {
			return w
		}
	}
	return T(text)
}
