package driver

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/velocity/internal/load/traffic"
	"example.com/velocity/internal/request/answer"
)

// A replyDecoder reads HTTP replies without allocating. After the first error, its steps do nothing.
type replyDecoder struct {
	names  names
	words  map[string]string // the outcomes, statuses, reasons and feature names seen, so that each is copied once
	source bytes.Buffer
	json   jsontext.Decoder
	err    error
}

func newReplyDecoder(names names) *replyDecoder {
	return &replyDecoder{names: names, words: map[string]string{}}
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
	if d.expect('{'); string(d.text()) != "results" {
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
			reply.Outcome = answer.Outcome(d.word())
		case "duplicate":
			reply.Duplicate = string(d.value()) == "true"
		case "as_of":
			var asOf time.Time
			d.fail(asOf.UnmarshalText(d.text()))
			reply.AsOf = asOf.UnixMilli()
		case "features":
			for d.expect('{'); d.more(); {
				d.names.set(reply, d.word(), d.feature())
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
			value.Status = answer.Status(d.word())
		case "reason":
			value.Reason = answer.Reason(d.word())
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
	if d.fail(err); token.Kind() != kind {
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

func (d *replyDecoder) word() string {
	text := d.text()
	word, seen := d.words[string(text)]
	if !seen {
		word = string(text)
		d.words[word] = word
	}
	return word
}
