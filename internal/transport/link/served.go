package link

import (
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/stream"
)

// A servedConn is a connection that a loop reads and writes itself. All its methods run there.
type servedConn struct {
	loop    host.Rounds
	stream  *stream.Stream
	handler Handler
	limit   int
	ended   chan error // nil once it has been told
	watch   watch

	awaiting, owing bool // as a Conn's
}

// ServeOn hands the connection to a loop until it ends, and then says why. After it only Close may be called.
// The connection isn't read while its writes are behind, so that replies don't pile up for a caller who is slow to take them.
func (c *Conn) ServeOn(loop host.Rounds, begin Begin) error {
	ended := make(chan error, 1)
	c.stopWatching()
	c.socket.handOver()
	unread := c.reader.buffer[c.reader.start:c.reader.end]
	c.reader = frameReader{}
	err := c.socket.Serve(loop, c.stream, unread, func(served *stream.Stream) stream.Handler {
		s := &servedConn{loop: loop, stream: served, limit: c.limit, ended: ended, watch: watch{phase: c.watch.phase, dormancy: c.watch.dormancy}}
		send := s.send
		s.handler = begin(send)
		served.Footprints.Reading.Add(send, s.handler)
		loop.After(s.watch.untilNextCheck(), s.check)
		return s
	})
	if err == nil {
		err = <-ended
	}
	return c.fail(err)
}

func (s *servedConn) Receive(input []byte) (used int, _ error) {
	s.awaiting, s.owing = false, s.owing || len(input) > headerSize
	frames := frameReader{buffer: input, end: len(input)}
	for {
		frame, need, err := frames.cut(s.limit)
		if len(frame) > 0 {
			err = s.handler.Handle(frame)
		}
		if need > 0 || err != nil {
			return frames.start, err
		}
	}
}

func (s *servedConn) send(frame []byte) {
	s.stream.Fail(checkRoom(s.stream.Unsent(), frame))
	header := headerOf(frame)
	s.stream.Write(header[:])
	s.stream.Write(frame)
	s.awaiting, s.owing = s.awaiting || len(frame) > 0, false
}

func (s *servedConn) End(err error) {
	s.handler.End()
	s.ended <- err
	s.ended = nil
}

func (s *servedConn) check() {
	if s.ended == nil {
		return
	}
	moved := s.stream.Progress()
	alwaysListening := 2*moved.Heard + 1
	keepAlives, err := s.watch.observe(activity{alwaysListening, moved.Wrote, s.stream.Behind(), s.awaiting, s.owing, s.stream.Acknowledged})
	s.stream.Fail(err)
	for range keepAlives {
		s.send(nil)
	}
	s.loop.After(s.watch.untilNextCheck(), s.check)
}
