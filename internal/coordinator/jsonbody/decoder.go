// Package jsonbody reads the JSON bodies of requests, which are also the lines of an import file.
package jsonbody

import (
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/coordinator/intake"
)

// MaxSize is the most bytes in the body of one event or query.
const MaxSize = 64 << 10

var (
	eventKeys  = []string{"id", "type", "time", "stamp", "fields", "features", "windows"}
	importKeys = []string{"id", "type", "time", "stamp", "fields", "features", "windows", "hashed", "export_note"}
	queryKeys  = []string{"fields", "features", "windows"}
	batchKeys  = []string{"events"}
)

// A Decoder reads one body at a time. The zero value is ready, and a reused one doesn't allocate.
// What it returns is valid until its next use, and the strings in that for as long as the body is unchanged.
// Its errors are *intake.Error, and never repeat a field's value.
type Decoder struct {
	// ParseTime, if set, reads the text or number of a time in place of the usual rules.
	ParseTime func(text string, quoted bool) (time.Time, error)

	cursor

	event      intake.Event
	query      intake.Query
	provenance Provenance
	batch      [][]byte
}

// Event reads the body of an event.
func (d *Decoder) Event(body []byte) (*intake.Event, error) {
	return &d.event, d.decodeOne(body, eventKeys)
}

// Provenance is what an export adds to an event.
type Provenance struct {
	Fingerprint string // of the secret under which the identifiers are already hashed
	Note        string
}

// Import reads an event that may come from an export. The caller limits the size of an exported line, whose escapes and
// note can make it larger than any body.
func (d *Decoder) Import(line []byte) (*intake.Event, Provenance, error) {
	d.reset()
	err := d.decode(line, importKeys, d.member)
	if len(line) > MaxSize && d.provenance.Fingerprint == "" {
		err = errTooLarge
	}
	return &d.event, d.provenance, err
}

// Query reads the body of a read.
func (d *Decoder) Query(body []byte) (*intake.Query, error) {
	err := d.decodeOne(body, queryKeys)
	d.query = intake.Query{Fields: d.event.Fields, Features: d.event.Features, Windows: d.event.Windows}
	return &d.query, err
}

// Batch returns the bodies of the events in {"events": [...]}, as slices of body.
func (d *Decoder) Batch(body []byte, most int) ([][]byte, error) {
	d.batch = d.batch[:0]
	err := d.decode(body, batchKeys, func(key string) error {
		return d.each('[', key, func() error {
			if len(d.batch) == most {
				return intake.Errorf(intake.TooLarge, key, "events has more than %d entries", most)
			}
			raw, err := d.value()
			d.batch = append(d.batch, body[d.at-len(raw):d.at])
			return err
		})
	})
	return d.batch, err
}

var errTooLarge = intake.Errorf(intake.TooLarge, "", "the event is over %d KiB", MaxSize>>10)

func (d *Decoder) decodeOne(body []byte, keys []string) error {
	if len(body) > MaxSize {
		return errTooLarge
	}
	d.reset()
	return d.decode(body, keys, d.member)
}

func (d *Decoder) reset() {
	d.event = intake.Event{Fields: d.event.Fields[:0], Features: d.event.Features[:0], Windows: d.event.Windows[:0]}
	d.provenance = Provenance{}
}

const byteOrderMark = "\uFEFF"

// decode calls member to read the value of each key of the object that is the whole body.
func (d *Decoder) decode(body []byte, keys []string, member func(key string) error) error {
	d.start(body)
	d.at = len(body) - len(strings.TrimPrefix(d.body, byteOrderMark))
	if d.peek() != '{' {
		return intake.Errorf(intake.InvalidJSON, "", "the body must be a JSON object, in UTF-8")
	}
	err := d.object("", keys, member)
	if err == nil && strings.Trim(d.body[d.at:], " \t\r\n") != "" {
		return intake.Errorf(intake.InvalidJSON, "", "the body goes on after its JSON object, at byte %d", d.at)
	}
	return err
}

// object calls member to read the value of each key of the object that comes next. It takes each of some keys once.
func (d *Decoder) object(name string, keys []string, member func(key string) error) error {
	var seen uint
	return d.each('{', name, func() error {
		key, err := d.name()
		switch i := slices.Index(keys, key); {
		case err != nil:
			return err
		case i < 0:
			return intake.Errorf(intake.InvalidRequest, key, "unknown key %q; the keys are %s",
				intake.Clip(key), strings.Join(keys, ", "))
		case seen>>i&1 != 0:
			return intake.Errorf(intake.InvalidRequest, key, "%s is given twice", key)
		default:
			seen |= 1 << i
			return member(key)
		}
	})
}

func (d *Decoder) member(key string) (err error) {
	switch key {
	case "id":
		d.event.ID, err = d.id()
	case "type":
		d.event.Type, err = d.text(key)
	case "time", "stamp":
		err = d.date(key)
	case "hashed":
		d.provenance.Fingerprint, err = d.optionalText(key)
	case "export_note":
		d.provenance.Note, err = d.optionalText(key)
	case "fields":
		err = d.each('{', key, d.field)
	case "features":
		err = d.each('[', key, d.featureName)
	case "windows":
		err = d.each('{', key, d.window)
	}
	return err
}

func (d *Decoder) id() (string, error) {
	raw, err := d.value()
	if err != nil {
		return "", err
	}
	if raw[0] == '"' {
		if id, ok := unquote(raw); ok {
			return id, nil
		}
	}
	return "", intake.ErrID
}

// date reads an event's own time, or the stamp that its sender gave it for lack of one.
func (d *Decoder) date(key string) error {
	switch at, err := d.time(); {
	case err != nil || at.IsZero():
		return err
	case !d.event.Time.IsZero():
		return intake.Errorf(intake.InvalidRequest, key, "an event has either a time or a stamp")
	case key == "stamp":
		intake.Stamp(&d.event, at)
	default:
		d.event.Time = at
	}
	return nil
}

func (d *Decoder) time() (time.Time, error) {
	text, err := d.value()
	if err != nil || text == "null" {
		return time.Time{}, err
	}
	parse, quoted := intake.ParseMillis, text[0] == '"'
	if quoted {
		text, _ = unquote(text) // with escapes left in, it is no time
		parse = intake.ParseTime
	}
	if d.ParseTime != nil {
		return d.ParseTime(text, quoted)
	}
	return parse(text)
}

func (d *Decoder) field() error {
	name, err := d.name()
	if err != nil {
		return err
	}
	if text, ok := d.plainText(); ok {
		d.event.Fields = append(d.event.Fields, intake.Text(name, text))
		return nil
	}
	raw, err := d.value()
	if err != nil {
		return err
	}
	var field intake.Field
	switch raw[0] {
	case '"':
		field = stringField(name, raw)
	case 'n':
		field = intake.Text(name, "")
	case 't', 'f':
		field = intake.Bool(name, raw[0] == 't')
	case '[', '{':
		field = intake.Unusable(name)
	default:
		field = intake.Number(name, raw)
	}
	d.event.Fields = append(d.event.Fields, field)
	return nil
}

func (d *Decoder) featureName() error {
	name, err := d.text("features")
	d.event.Features = append(d.event.Features, name)
	return err
}

// optionalText takes null for an empty string.
func (d *Decoder) optionalText(key string) (string, error) {
	if d.peek() != 'n' {
		return d.text(key)
	}
	_, err := d.value()
	return "", err
}
