package h2

import (
	"time"

	"golang.org/x/net/http2"
)

// A Handler serves one request.
type Handler interface {
	// Receive is given all of the body that has come and that it has yet to use, and may not keep it. It is called when more
	// has come, when held output has left, when the server begins to stop, and by Resume.
	Receive(body []byte, ended bool) (used int)
	// Closed is called once: the whole reply has left the stream, or the stream or its connection was cut off.
	Closed()
}

// A Stream is one request and its reply. Once it has closed, its methods do nothing.
type Stream struct {
	conn     *Conn
	id       uint32
	handler  Handler
	deadline time.Duration // on the thread's clock; zero for none
	closed   bool

	input    []byte
	expected int64 // what is left of the stated length, or -1
	ended    bool
	window   int // what the caller may still send
	used     int // since the window was last given back

	output   []byte // what is held
	credit   int    // what may be sent, less the connection's firstSendWindow
	ending   bool
	trailers []Field
}

// Conn returns the stream's connection.
func (s *Stream) Conn() *Conn { return s.conn }

// ResetAfter has the stream cut off, up to a second late, unless it closes within d. Zero calls that off.
func (s *Stream) ResetAfter(d time.Duration) {
	s.deadline = 0
	if d != 0 {
		s.deadline = s.conn.thread.Now() + d
	}
}

// Resume has the handler look at its unused input again. Receive itself must not call it.
func (s *Stream) Resume() { s.deliver(nil) }

// take is given a frame's data, and its size with any padding.
func (s *Stream) take(data []byte, size int, last bool) {
	stated := s.expected >= 0
	if stated {
		s.expected -= int64(len(data))
	}
	s.window -= size
	s.used += size - len(data)
	s.ended = last
	switch {
	case s.window < 0:
		s.reset(http2.ErrCodeFlowControl)
	case stated && (s.expected < 0 || last && s.expected > 0):
		s.reset(http2.ErrCodeProtocol)
	default:
		s.deliver(data)
	}
}

func (s *Stream) deliver(fresh []byte) {
	if s.closed {
		return
	}
	var used int
	if len(s.input) == 0 { // as a rule a frame is used whole, and is never copied
		used = s.handler.Receive(fresh, s.ended)
		s.input = append([]byte(nil), fresh[used:]...)
	} else {
		all := append(s.input, fresh...) //nolint:gocritic // the handler may close the stream, which drops its input
		used = s.handler.Receive(all, s.ended)
		s.input = all[used:]
	}
	s.used += used
	if s.closed || len(s.input) == 0 {
		s.input = nil
	}
	if s.used >= Window/4 && !s.ended && !s.closed {
		s.conn.wrote(s.conn.framer.WriteWindowUpdate(s.id, uint32(s.used)))
		s.window, s.used = s.window+s.used, 0
	}
}

// WriteHeaders begins the reply.
func (s *Stream) WriteHeaders(fields []Field) {
	if !s.closed {
		s.conn.writeHeaders(s.id, fields, false)
	}
}

// Write copies a part of the reply's body. What the caller has no room for is held.
func (s *Stream) Write(data []byte) {
	switch {
	case s.closed:
	case s.Held():
		s.output = append(s.output, data...)
	default:
		s.hold(append([]byte(nil), s.send(data)...))
	}
}

// End is Write for the last part, which the trailers follow unless they are nil. It keeps those.
// Without WriteHeaders, they are the whole reply.
func (s *Stream) End(data []byte, trailers []Field) {
	if !s.ending {
		s.ending, s.trailers = true, trailers
		s.Write(data)
	}
}

// Held reports that some of the reply waits for the caller to make room.
func (s *Stream) Held() bool { return len(s.output) > 0 }

func (s *Stream) sendHeld() {
	s.hold(s.send(s.output))
	if !s.Held() {
		s.Resume()
	}
}

func (s *Stream) hold(rest []byte) {
	s.output = nil
	if len(rest) > 0 {
		s.output, s.conn.held = rest, append(s.conn.held, s.id)
	}
}

// send writes what there is room for of all the output so far, and then the stream's end if that is due.
func (s *Stream) send(data []byte) (rest []byte) {
	c, endsWithData := s.conn, s.ending && s.trailers == nil
	if len(data) == 0 && endsWithData {
		c.writeFrame(http2.FrameData, endStream, s.id, nil)
	}
	for len(data) > 0 {
		if c.wire.Unsent() >= maxUnsent {
			c.wire.WhenSent(c.onSent)
			return data
		}
		size := min(len(data), maxFrame, c.sendWindow, c.firstSendWindow+s.credit)
		if size <= 0 || c.phase == hushed {
			return data
		}
		c.writeFrame(http2.FrameData, flagIf(endsWithData && size == len(data), endStream), s.id, data[:size])
		data, c.sendWindow, s.credit = data[size:], c.sendWindow-size, s.credit-size
	}
	if s.ending {
		s.finish()
	}
	return nil
}

func (s *Stream) finish() {
	if s.trailers != nil {
		s.conn.writeHeaders(s.id, s.trailers, true)
	}
	// Some clients drop a whole reply when its stream is reset, so one that can finish its request is left to.
	if canFinish := s.ended || s.expected >= 0 && s.expected <= int64(s.window); !canFinish {
		s.reset(http2.ErrCodeNo)
	}
	s.close()
}

func (s *Stream) widen(by int) {
	s.credit += by
	if s.conn.firstSendWindow+s.credit > maxWindow {
		s.reset(http2.ErrCodeFlowControl)
	}
}

func (s *Stream) reset(code http2.ErrCode) {
	if !s.closed {
		s.conn.wrote(s.conn.framer.WriteRSTStream(s.id, code))
		s.close()
	}
}

func (s *Stream) close() {
	if s.closed {
		return
	}
	c := s.conn
	c.streams.remove(s)
	c.closed, c.hasRoom, c.wasUsed = append(c.closed, s), c.hasRoom || s.Held(), true
	s.closed, s.input, s.output = true, nil, nil
}

// Refuse answers the request that is being opened, at once. Nobody is charged for a refusal, so one that would be held is cut off.
func (c *Conn) Refuse(headers []Field, body []byte) {
	s := new(Stream)
	c.Accept(s, refusal{})
	if body == nil {
		s.End(nil, headers)
		return
	}
	s.WriteHeaders(headers)
	s.End(body, nil)
	s.reset(http2.ErrCodeCancel)
}

type refusal struct{}

func (refusal) Receive([]byte, bool) int { return 0 }
func (refusal) Closed()                  {}
