package grpcapi

import "encoding/binary"

// HTTP/2's framing, from RFC 9113.
const (
	prefaceBytes     = 24 // which a client sends before its first frame
	frameHeaderBytes = 9

	dataFrame     = 0x0
	headersFrame  = 0x1
	resetFrame    = 0x3
	endStreamFlag = 0x1
)

// A frameHeader has a payload's length in three bytes, a type, flags, and a stream's id.
type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) length() int    { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) kind() byte     { return h[3] }
func (h *frameHeader) stream() uint32 { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

// isLast reports that the frame's sender has no more to say on its stream.
func (h *frameHeader) isLast() bool {
	return h.kind() == resetFrame || (h.kind() == dataFrame || h.kind() == headersFrame) && h[4]&endStreamFlag != 0
}

// A frameScanner finds the frames in one direction of a connection, however its bytes are cut.
type frameScanner struct {
	header frameHeader
	filled int // bytes of the header
	skip   int // bytes until the next header
}

// scan takes the next bytes, and reports each header that they complete.
func (s *frameScanner) scan(data []byte, found func(*frameHeader)) {
	for len(data) > s.skip {
		copied := copy(s.header[s.filled:], data[s.skip:])
		data, s.skip = data[s.skip+copied:], 0
		if s.filled += copied; s.filled == frameHeaderBytes {
			s.filled, s.skip = 0, s.header.length()
			found(&s.header)
		}
	}
	s.skip -= len(data)
}
