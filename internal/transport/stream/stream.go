// Package stream serves connections, with or without TLS, on a thread that works in rounds.
//
// The thread reads, decrypts and handles what has come, and at the end of the round encrypts and writes what was queued.
// No goroutine is woken, which would cost more than a small request does.
package stream

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	// ReadStep bounds what one connection can add to a round.
	ReadStep = 64 << 10

	leastRead = 1 << 10
	// keptBuffer is the largest buffer that outlives the burst that needed it.
	keptBuffer = 256 << 10
)

// A stream has buffers of its own only for input that its handler has left. The others are borrowed, so they are in the core's cache.
var (
	inputs  = sync.Pool{New: func() any { return new([ReadStep]byte) }}
	outputs = sync.Pool{New: func() any { return new([]byte) }}
)

// A Wrapper passes bytes on unchanged, so a served stream can go round it.
type Wrapper interface {
	// Unwrap returns what it wraps, and gives up any bytes that it would have had read first.
	Unwrap() (inner io.ReadWriter, unread []byte)
}

// A Handler takes a stream's plain text, on its thread.
type Handler interface {
	// Receive is given all that has come and that it has yet to use, and may not keep it. An error closes the connection,
	// and nothing else bounds the input.
	Receive(input []byte) (used int, err error)
	// End is called once the connection has closed, and never from inside a method of the Stream.
	End(err error)
}

// A Stream is a connection that a thread serves. Only that thread may call its methods.
type Stream struct {
	// Footprints are fetched when something arrives, and just before output leaves. The handler adds its own objects.
	Footprints Footprints
	// MostRead is the size of one read. The handler may lower it.
	MostRead int

	thread  host.Rounds
	watcher host.Watcher
	socket  *Socket
	text    io.ReadWriter
	handler Handler
	flush   host.Task
	line    *Line // may be nil
	inLine  bool
	parcel  parcel

	input   []byte // what the handler has left
	output  []byte
	lent    *[]byte // where output goes back to
	kept    int     // bytes that the kernel has refused so far; nothing is read while there are any
	awaits  interest
	paused  bool
	drained bool // TLS holds no whole record
	// When input that a pause has held back began to arrive, or zero: what the kernel has, and what has been read.
	unreadSince, inputSince time.Duration
	progress                Progress
	whenSent                func()

	err    error
	ending func() // ends the stream
	ended  bool
}

// An interest is what a thread waits for on a socket.
type interest uint8

const (
	nothing interest = iota
	arrivals
	room
)

// Progress counts the times that a stream has moved.
type Progress struct {
	// Heard counts the other end's signs of life: it sent something, or made room for what was kept.
	Heard, Wrote uint64
}

// Serve hands the socket to a thread, on which it calls begin. The text is the socket itself or what lies on it, such as TLS,
// and unread is what was taken from that already. If the thread can't watch sockets, the error is errors.ErrUnsupported.
func (s *Socket) Serve(thread host.Rounds, text io.ReadWriter, unread []byte, begin func(*Stream) Handler) error {
	watcher, watches := thread.(host.Watcher)
	if !watches {
		return errors.ErrUnsupported
	}
	input := slices.Clone(unread)
	for wrapper, wraps := text.(Wrapper); wraps; wrapper, wraps = text.(Wrapper) {
		text, unread = wrapper.Unwrap()
		input = append(input, unread...)
	}
	stream := &Stream{MostRead: ReadStep, thread: thread, watcher: watcher, socket: s, text: text, line: s.line, input: input}
	endRound := stream.endRound
	stream.flush = thread.NewLastTask(endRound)
	return s.attach(stream, func() {
		stream.Footprints.Add(s)
		stream.Footprints.Reading.Add(stream.flush, endRound)
		if secured, is := text.(*tls.Conn); is {
			stream.Footprints.AddTLS(secured)
		}
		stream.handler = begin(stream)
		stream.Footprints.Reading.Add(stream.handler)
		stream.goOn()
	})
}

// Write copies data, which leaves at the end of the round, or in its turn if the stream has a Line.
func (s *Stream) Write(data []byte) {
	if !s.open() {
		return
	}
	if s.lent == nil {
		s.lent = outputs.Get().(*[]byte)
		s.output = *s.lent
		s.flushInTurn()
	}
	s.output = append(s.output, data...)
}

// Unsent returns how many bytes the kernel has yet to take.
func (s *Stream) Unsent() int {
	unsent := len(s.output) + s.kept
	if s.parcel.data != nil {
		unsent += len(*s.parcel.data)
	}
	return unsent
}

// WhenSent calls f once, at the end of the first round that leaves nothing unsent, unless the stream ends first.
// It replaces any earlier function.
func (s *Stream) WhenSent(f func()) {
	s.whenSent = f
	s.flushInTurn()
}

// Behind reports that the kernel has no room for some of them.
func (s *Stream) Behind() bool { return s.kept > 0 }

// Waited is its socket's.
func (s *Stream) Waited() time.Duration { return s.socket.Waited() }

// HeldFor returns the longest that pauses can have held back the input which Receive is given.
func (s *Stream) HeldFor() time.Duration {
	if s.inputSince == 0 {
		return 0
	}
	return s.thread.Now() - s.inputSince
}

// NoteHeld says that nobody was reading for some time before the stream began.
func (s *Stream) NoteHeld(length time.Duration) {
	s.inputSince = s.thread.Now() - length
	if readable, _ := s.socket.fd.Poll(); readable {
		s.unreadSince = s.inputSince
	}
}

// Progress returns the counts so far.
func (s *Stream) Progress() Progress { return s.progress }

// Acknowledged is as a descriptor.Socket's.
func (s *Stream) Acknowledged(within time.Duration) bool {
	return !s.ended && s.socket.fd.Acknowledged(within)
}

// Delivered reports that all that was written has reached the other machine.
func (s *Stream) Delivered() bool { return !s.ended && s.Unsent() == 0 && s.socket.fd.Delivered() }

// Pause holds back Receive. It costs nothing unless more arrives before Resume.
func (s *Stream) Pause() { s.paused = true }

// Resume ends a pause, and calls Receive if there is unused input. Receive itself must not call it.
func (s *Stream) Resume() {
	s.paused = false
	s.goOn()
}

// Fail drops what is unsent, and has the connection closed at the end of the round. It does nothing if err is nil.
func (s *Stream) Fail(err error) {
	if err != nil && s.err == nil {
		s.err = err
		s.flush.Wake()
	}
}

// Finish reads no more, and closes the connection once all is sent.
func (s *Stream) Finish() { s.endOnceSent(func() { s.close(net.ErrClosed) }) }

// Release reads no more, and makes the socket ordinary again once all is sent. It then calls done on a new goroutine, in place of
// the handler's End, with the unused input.
func (s *Stream) Release(done func(unread []byte, err error)) {
	s.endOnceSent(func() {
		s.await(nothing)
		s.ended = true
		go done(s.input, s.socket.restore())
	})
}

func (s *Stream) endOnceSent(end func()) {
	if s.open() {
		s.ending = end
		s.flush.Wake()
	}
}

func (s *Stream) open() bool { return s.err == nil && s.ending == nil }

func (s *Stream) receiving() bool { return s.open() && !s.paused }

// goOn takes what came while the handler wasn't listening.
func (s *Stream) goOn() {
	if s.receiving() && s.awaits == nothing {
		s.await(arrivals)
	}
	if s.receiving() && len(s.input) > 0 {
		s.deliver(s.input)
	}
	if !s.drained {
		s.read()
	}
}

// fetch asks for the stream itself, which holds the lists of what else to fetch.
func (s *Stream) fetch() {
	var lines prefetch.List
	lines.ReadSpan(prefetch.Value(s))
	lines.Issue()
}

func (s *Stream) ready() {
	s.fetch()
	s.Footprints.Reading.Fetch()
	s.watcher.KeepCore()
	switch {
	case s.Behind():
		s.flush.Wake()
	case s.paused:
		s.unreadSince = cmp.Or(s.unreadSince, s.thread.Now())
		s.await(nothing)
	default:
		s.socket.readable = true
		s.read()
	}
}

// read takes all that TLS holds, since the socket won't be ready for that again. A handler that has just paused, with no input left,
// gets one more read. That nearly always finds nothing, and spares Resume a read when TLS has left the cache.
func (s *Stream) read() {
	borrowed := inputs.Get().(*[ReadStep]byte)
	defer inputs.Put(borrowed)
	s.drained = false
	for s.receiving() || s.open() && len(s.input) == 0 {
		input := borrowed[:0]
		if len(s.input) > 0 {
			s.input = slices.Grow(s.input, min(len(s.input)+leastRead, ReadStep)) // only by what has arrived
			input = s.input
		}
		room := input[len(input):min(cap(input), len(input)+s.MostRead)]
		n, err := s.text.Read(room)
		if n > 0 {
			s.noteRead(n < len(room))
			s.progress.Heard++
			s.deliver(input[:len(input)+n])
		}
		if err != nil {
			s.drained = errors.Is(err, errDrained)
			if !s.drained && s.receiving() { // otherwise the replies go first; a later read meets the error again
				s.Fail(err)
			}
			return
		}
	}
}

// noteRead comes before new input is delivered. A short read is taken to have left nothing waiting.
func (s *Stream) noteRead(short bool) {
	if len(s.input) == 0 || s.inputSince == 0 {
		s.inputSince = s.unreadSince
	}
	if short {
		s.unreadSince = 0
	}
}

// deliver is given all the unused input, in the stream's own buffer unless that was empty. During a pause it only keeps that.
func (s *Stream) deliver(input []byte) {
	var used int
	if !s.paused {
		var err error
		used, err = s.handler.Receive(input)
		s.Fail(err)
	}
	if s.paused && used < len(input) && s.inputSince == 0 {
		s.inputSince = s.thread.Now()
	}
	switch rest := input[used:]; {
	case cap(s.input) > keptBuffer && len(rest) < ReadStep:
		s.input = slices.Clone(rest)
	case used == 0 && len(s.input) > 0:
		s.input = input
	default:
		s.input = append(s.input[:0], rest...)
	}
}

func (s *Stream) endRound() {
	s.watcher.KeepCore()
	if s.ended || !s.unpack() { // its line comes back once the parcel is sent
		return
	}
	if s.err == nil {
		s.Fail(s.write())
	}
	switch {
	case s.err != nil:
		s.close(s.err)
	case s.Behind():
		s.await(room)
	case s.ending != nil:
		s.ending()
	default:
		s.caughtUp()
	}
}

func (s *Stream) caughtUp() {
	if s.awaits == room {
		s.await(arrivals)
	}
	if f := s.whenSent; f != nil {
		s.whenSent = nil
		f()
	}
}

func (s *Stream) write() error {
	if s.Behind() {
		sent, err := s.socket.catchUp()
		if err != nil {
			return err
		}
		if sent > 0 {
			s.progress.Heard++
			s.progress.Wrote++
		}
	} else if len(s.output) > 0 {
		s.progress.Wrote++
	}
	var err error
	if len(s.output) > 0 {
		s.Footprints.Writing.Fetch()
		_, err = s.text.Write(s.output)
	}
	giveBack(s.lent, s.output)
	s.output, s.lent, s.kept = nil, nil, s.socket.unsent()
	return err
}

func giveBack(lent *[]byte, output []byte) {
	if lent != nil && cap(output) <= keptBuffer {
		*lent = output[:0]
		outputs.Put(lent)
	}
}

func (s *Stream) await(wanted interest) {
	had, fd := s.awaits, int(s.socket.fd)
	s.awaits = wanted
	switch {
	case wanted == had:
	case wanted == nothing:
		s.watcher.Unwatch(fd)
	case had == nothing:
		s.awaits = arrivals
		s.Fail(s.watcher.WatchSocket(fd, s.ready))
		s.await(wanted)
	default:
		s.watcher.AwaitRoom(fd, wanted == room)
	}
}

func (s *Stream) close(why error) {
	s.await(nothing)
	s.socket.detach()
	s.ended, s.input, s.output, s.kept = true, nil, nil, 0
	s.handler.End(why)
}
