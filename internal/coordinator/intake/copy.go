package intake

import "unsafe"

// An EventCopy keeps an event whose caller may reuse its memory. Reusing the copy allocates nothing. It asks for no Features or Windows.
type EventCopy struct {
	Event
	text []byte // of all its strings
}

// Set replaces the event. The strings of the former one must no longer be in use.
func (c *EventCopy) Set(e *Event) {
	c.text = c.text[:0]
	c.Event = Event{ID: c.keep(e.ID), Type: c.keep(e.Type), Time: e.Time, Fields: append(c.Fields[:0], e.Fields...)}
	for i := range c.Fields {
		f := &c.Fields[i]
		f.name, f.text = c.keep(f.name), c.keep(f.text)
	}
}

func (c *EventCopy) keep(s string) string {
	c.text = append(c.text, s...)
	return unsafe.String(unsafe.SliceData(c.text[len(c.text)-len(s):]), len(s))
}

// Clone returns a copy that shares no memory, since a caller's strings may lie in a buffer.
func (e *Event) Clone() *Event {
	c := new(EventCopy)
	c.Set(e)
	c.stamped = e.stamped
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

// Size returns the most bytes that the copy can take. If its text has had to grow, some strings lie in the smaller buffers.
func (c *EventCopy) Size() int64 {
	return int64(unsafe.Sizeof(*c)) + 2*int64(cap(c.text)) + int64(cap(c.Fields))*int64(unsafe.Sizeof(Field{}))
}
