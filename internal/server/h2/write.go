package h2

import (
	"encoding/binary"

	"golang.org/x/net/http2"

	"example.com/velocity/internal/transport/stream"
)

// A writer takes what the framer writes.
type writer struct{ wire *stream.Stream }

func (w writer) Write(data []byte) (int, error) {
	w.wire.Write(data)
	return len(data), nil
}

// wrote takes the framer's result, which is an error only for a malformed frame.
func (c *Conn) wrote(err error) { c.wire.Fail(err) }

func (c *Conn) writeFrame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	var header [frameHeader]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(payload))<<8|uint32(kind))
	header[4] = byte(flags)
	binary.BigEndian.PutUint32(header[5:], id)
	c.wire.Write(header[:])
	c.wire.Write(payload)
}

func flagIf(set bool, flag http2.Flags) http2.Flags {
	if set {
		return flag
	}
	return 0
}

// From HPACK, RFC 7541.
const (
	literalField = 0x00
	indexedField = 0x80
	emptyTable   = 0x20
	longString   = 0x7f
)

// writeHeaders spells every field out. A table would save 50 bytes of a gRPC reply, and cost more in cache misses than all its encoding.
func (c *Conn) writeHeaders(id uint32, fields []Field, last bool) {
	block := make([]byte, 0, 256)
	if c.owesTableSize {
		block, c.owesTableSize = append(block, emptyTable), false
	}
	for i := range fields {
		block = appendString(appendString(append(block, literalField), fields[i].Name), fields[i].Value)
	}
	kind, flags := http2.FrameHeaders, flagIf(last, endStream)
	for len(block) > maxFrame {
		c.writeFrame(kind, flags, id, block[:maxFrame])
		kind, flags, block = http2.FrameContinuation, 0, block[maxFrame:]
	}
	c.writeFrame(kind, flags|endHeaders, id, block)
}

func appendString(dst []byte, text string) []byte {
	dst = append(dst, byte(min(len(text), longString)))
	if len(text) >= longString {
		dst = binary.AppendUvarint(dst, uint64(len(text)-longString))
	}
	return append(dst, text...)
}
