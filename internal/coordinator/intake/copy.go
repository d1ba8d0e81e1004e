package intake

import (
	"slices"
	"strings"
	"unsafe"

	"example.com/velocity/internal/model/feature"
)

// An EventCopy keeps an event whose caller may reuse its memory. Reusing the copy allocates nothing. It asks for no Features or Windows.
type EventCopy struct {
	Event
	text []byte // of all its strings
}

// Set replaces the event. The strings of the former one must no longer be in use.
func (c *EventCopy) Set(e *Event) {
	c.text = c.text[:0]
	c.Event = Event{ID: c.keep(e.ID), Type: c.keep(e.Type), Time: e.Time, Fields: append(c.Fields[:0], e.Fields...), stamped: e.stamped}
	for i := range c.Fields {
		f := &c.Fields[i]
		f.name, f.text = c.keep(f.name), c.keep(f.text)
	}
}

// SetCompact is Set for a copy that is kept for long. A fraudster may control a value's length, so one that is too long gives way to a
// short one with the same effect.
func (c *EventCopy) SetCompact(e *Event, defs *feature.Set) {
	compact, size := *e, len(e.ID)+len(e.Type)
	compact.Fields = slices.Clone(e.Fields)
	for i := range compact.Fields {
		f := &compact.Fields[i]
		if number, declared := defs.FieldNumber(f.name); declared && f.form == textForm && len(f.text) > MaxValue {
			f.shorten(defs.Fields[number].Type)
		}
		size += len(f.name) + len(f.text)
	}
	c.text = make([]byte, 0, size)
	c.Set(&compact)
}

func (f *Field) shorten(as feature.FieldType) {
	trimmed := strings.TrimSpace(f.text)
	switch value, isWhole := f.whole(); {
	case as == feature.Email || as == feature.IP:
		if f.text = trimmed; len(trimmed) <= MaxValue {
			return
		}
	case as != feature.Key && as != feature.Label && isWhole:
		*f = Int(f.name, value)
		return
	}
	*f = Unusable(f.name)
}

func (c *EventCopy) keep(s string) string {
	c.text = append(c.text, s...)
	return unsafe.String(unsafe.SliceData(c.text[len(c.text)-len(s):]), len(s))
}

// Clone returns a copy that shares no memory, since a caller's strings may lie in a buffer.
func (e *Event) Clone() *Event {
	c := new(EventCopy)
	c.Set(e)
	for _, name := range e.Features {
		c.Features = append(c.Features, c.keep(name))
	}
	for _, w := range e.Windows {
		c.Windows = append(c.Windows, Window{c.keep(w.Name), c.keep(w.Feature), w.From, w.To})
	}
	return &c.Event
}

// Clone is as an Event's.
func (q *Query) Clone() *Query {
	e := (&Event{Fields: q.Fields, Features: q.Features, Windows: q.Windows}).Clone()
	return &Query{e.Fields, e.Features, e.Windows}
}

// Size returns the bytes that a compact copy takes.
func (c *EventCopy) Size() int64 {
	return int64(unsafe.Sizeof(*c)) + int64(cap(c.text)) + int64(cap(c.Fields))*int64(unsafe.Sizeof(Field{}))
}
