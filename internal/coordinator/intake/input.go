// Package intake checks what a caller sent, puts identifiers in canonical form, hashes them and encodes the event.
// The Go client, HTTP, gRPC and import all go through it, so they agree on every key.
//
// A caller's mistake is an *Error, and nothing is stored. A bad field value, which a fraudster may control, is only a
// Warning. Neither ever repeats a field's value.
package intake

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// The limits of one request.
const (
	MaxID    = 128  // bytes in an event id
	MaxValue = 1024 // bytes in an identifier or a label
)

// An Event is what a caller asks to have recorded.
type Event struct {
	ID       string    // 1 to 128 bytes; an id counts at most once on any counter
	Type     string    // one of the event types in the feature file
	Time     time.Time // kept to the millisecond; the zero time means now
	Fields   []Field
	Features []string // the only ones wanted in the reply; none means all that apply
	Windows  []Window

	stamped    bool          // its sender gave no Time
	stampClock int64         // see StampClock
	queuedFor  time.Duration // see QueuedFor
}

// Stamp gives a time to an event whose sender gave none. The event can't then be a revision.
func Stamp(e *Event, at time.Time) { e.Time, e.stamped = at, true }

// AgeStamp says how long ago an event's stamp was taken, by its sender's monotonic clock. It does nothing to any other event.
// The request may since have waited for up to queuedFor, behind others on its connection.
func AgeStamp(e *Event, age, queuedFor time.Duration) {
	if e.stamped {
		e.stampClock, e.queuedFor = e.Time.Add(age).UnixMilli(), queuedFor
	}
}

// StampClock returns an event's stamp plus its age, in Unix milliseconds. It is zero unless the event has both.
func StampClock(e *Event) int64 { return e.stampClock }

// QueuedFor returns what [AgeStamp] was told.
func QueuedFor(e *Event) time.Duration { return e.queuedFor }

// IsUndated reports that an event has no time of its own, though it may have been stamped.
func IsUndated(e *Event) bool { return e.Time.IsZero() || e.stamped }

// A Query is what a caller asks to read.
type Query struct {
	Fields   []Field
	Features []string // none means all whose key is among the fields
	Windows  []Window
}

// A Field is a named value, as it was sent.
type Field struct {
	name    string
	form    form
	garbled bool
	mended  bool // by earlier releases
	text    string
	integer int64
}

// Name returns the name under which the field was given.
func (f Field) Name() string { return f.name }

// Renamed returns the same value under another name.
func (f Field) Renamed(name string) Field {
	f.name = name
	return f
}

// Written returns the field's string, or its JSON number or boolean as it was written.
func (f Field) Written() string { return f.text }

type form uint8

const (
	textForm form = iota
	integerForm
	numberForm
	booleanForm
	unusableForm
)

// Text returns a field that holds a string. An empty one is absent.
func Text(name, value string) Field { return Field{name: name, form: textForm, text: value} }

// Int returns a field that holds a whole number.
func Int(name string, value int64) Field { return Field{name: name, form: integerForm, integer: value} }

// Number returns a field that holds a JSON number, as it was written.
func Number(name, literal string) Field { return Field{name: name, form: numberForm, text: literal} }

// Bool returns a field that holds true or false, which only a label takes.
func Bool(name string, value bool) Field {
	return Field{name: name, form: booleanForm, text: strconv.FormatBool(value)}
}

// Unusable returns a field whose value no field type takes, such as a list.
func Unusable(name string) Field { return Field{name: name, form: unusableForm} }

// Garbled returns a field whose string stands for no text, such as one with half a surrogate pair.
func Garbled(name string) Field { return Field{name: name, form: unusableForm, garbled: true} }

// ParseTime reads an RFC 3339 time with any offset.
func ParseTime(text string) (time.Time, error) {
	text = strings.ToUpper(text)
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t, err = time.Parse("2006-01-02T15:04Z07:00", text) // Java leaves out the seconds of a whole minute
	}
	if err != nil {
		return time.Time{}, ErrTimeFormat
	}
	return FromMillis(t.UnixMilli())
}

// ParseMillis reads a number of Unix milliseconds, and drops its fraction.
func ParseMillis(literal string) (time.Time, error) {
	if millis, err := strconv.ParseUint(literal, 10, 63); err == nil { // the usual case, and quicker
		return FromMillis(int64(millis))
	}
	millis, err := strconv.ParseFloat(literal, 64)
	if err != nil || math.IsNaN(millis) {
		return time.Time{}, ErrTimeFormat
	}
	return FromMillis(int64(min(max(millis, -1), lastMillis+1)))
}

// lastMillis ends the year 9999, the last that RFC 3339 can write.
const lastMillis = 253402300799999

// FromMillis converts Unix milliseconds. It never returns the zero time, which would mean that none was sent.
func FromMillis(millis int64) (time.Time, error) {
	if millis < 0 || millis > lastMillis {
		return time.Time{}, Errorf(InvalidTime, "time", "time must be in the years 1970 to 9999; a number is Unix milliseconds")
	}
	return time.UnixMilli(millis), nil
}
