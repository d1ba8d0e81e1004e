package intake

import "unsafe"

// An EventCopy keeps an event whose caller may reuse its memory. Reusing the copy allocates nothing. It asks for no Features.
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

// Size returns the most bytes that the copy can take. If its text has had to grow, some strings lie in the smaller buffers.
func (c *EventCopy) Size() int64 {
	return int64(unsafe.Sizeof(*c)) + 2*int64(cap(c.text)) + int64(cap(c.Fields))*int64(unsafe.Sizeof(Field{}))
}
