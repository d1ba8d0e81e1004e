package wire

import (
	"bytes"
	"compress/flate"
	"io"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

const (
	// A map of leastPacked bytes is worth compressing, since one thread sends it to all of a node's callers.
	leastPacked = 16 << 10
	// mostUnpacked is a link's largest message.
	mostUnpacked = 16 << 20
)

// A MapEncoder encodes a map once, however many connections are sent it. It belongs to one thread. What it returns never changes.
type MapEncoder struct {
	last          *cluster.Map
	plain, packed []byte // messages
}

// Message returns a MapMessage. For a caller that unpacks, a large map is a PackedMapMessage instead.
func (e *MapEncoder) Message(m *cluster.Map, unpacks bool) []byte {
	if e.last != m {
		e.last, e.plain, e.packed = m, append([]byte{MapMessage}, m.Encode()...), nil
	}
	if !unpacks || len(e.plain) < leastPacked {
		return e.plain
	}
	if e.packed == nil {
		out := bytes.NewBuffer([]byte{PackedMapMessage})
		w, _ := flate.NewWriter(out, flate.DefaultCompression) // the level is valid, and a buffer takes every write
		_, _ = w.Write(e.plain[1:])
		_ = w.Close()
		e.packed = out.Bytes()
	}
	return e.packed
}

// Encode returns the map's own encoding.
func (e *MapEncoder) Encode(m *cluster.Map) []byte { return e.Message(m, false)[1:] }

// DecodeMap is the inverse of MapEncoder.Message.
func DecodeMap(message []byte) (*cluster.Map, error) {
	encoded := message[1:]
	if message[0] == PackedMapMessage {
		var err error
		if encoded, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), mostUnpacked)); err != nil {
			return nil, codec.ErrMalformed
		}
	}
	return cluster.DecodeMap(encoded)
}
