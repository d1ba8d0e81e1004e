package wire

import "example.com/velocity/internal/model/cluster"

// A MapEncoder encodes a map once, however many connections are sent it. It belongs to one thread. What it returns never changes.
type MapEncoder struct {
	last    *cluster.Map
	message []byte
}

// Message returns a MapMessage.
func (e *MapEncoder) Message(m *cluster.Map) []byte {
	if e.last != m {
		e.last, e.message = m, append([]byte{MapMessage}, m.Encode()...)
	}
	return e.message
}

// Encode returns the map's own encoding.
func (e *MapEncoder) Encode(m *cluster.Map) []byte { return e.Message(m)[1:] }
