package httpapi

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"example.com/velocity/internal/platform/poller"
)

const (
	leastRead = 512
	mostInput = maxPlainHead + maxPlainBody + 1 // so that a full buffer always outlasts its first request
)

// A session is one connection of Express. It serves one request at a time.
//
// One goroutine at a time owns it: the one that raised wakes from zero, and while a request is with the cluster, the one
// that will get the answer. The owner lets go only if no wake has come since it last looked.
type session struct {
	express  *Express
	conn     net.Conn
	socket   *poller.Socket
	caller   Caller
	onAnswer func()
	wakes    atomic.Int32
	deadline atomic.Int64 // on Express's clock

	seen     int32
	input    []byte
	ended    bool // nothing more will be read
	served   int  // how much of input the exchange is for
	exchange *exchange
	held     hold     // for a reply that has yet to leave
	account  *Account // for the request that was last admitted

	// A caller nearly always repeats these.
	query, host, authorization string
	parameters                 parameters
}

// newSession returns a session that its caller owns.
func newSession(e *Express, conn net.Conn, unread []byte) *session {
	s := &session{express: e, conn: conn, caller: e.Caller(conn), input: slices.Clone(unread)}
	s.socket, s.onAnswer = s.caller.Socket(), s.reply
	s.wakes.Store(1)
	s.skipEmptyLines()
	s.awaitRequest()
	return s
}

func (s *session) wake() {
	if s.wakes.Add(1) == 1 {
		s.serve()
	}
}

func (s *session) letGo() bool { return s.wakes.CompareAndSwap(s.seen, 0) }

// serve starts the next request, ends the session, or lets go of it until there is more to read.
func (s *session) serve() {
	for {
		s.seen = s.wakes.Load()
		s.read()
		var h head
		switch verdict := h.parse(s.input); {
		case verdict == other, verdict == plain && !s.admit(&h):
			go s.leave()
		case verdict == plain && len(s.input) >= h.size+h.bodySize:
			s.served, s.exchange = h.size+h.bodySize, newExchange()
			s.exchange.start(s.account, h.route, s.parameters, s.input[h.size:s.served], false, s.onAnswer)
		case s.ended, s.isOverdue(), len(s.input) == 0 && s.express.closing.Load():
			s.close()
		case !s.letGo():
			continue
		}
		return
	}
}

func (s *session) read() {
	idle := len(s.input) == 0
	for !s.ended && len(s.input) < mostInput {
		s.input = slices.Grow(s.input, leastRead)
		n, err := s.conn.Read(s.input[len(s.input):cap(s.input)])
		s.input = s.input[:len(s.input)+n]
		s.skipEmptyLines()
		if errors.Is(err, poller.ErrDrained) {
			break
		}
		s.ended = err != nil
	}
	if idle && len(s.input) > 0 {
		s.awaitRequest()
	}
}

// skipEmptyLines drops the line ends that some callers send after a body.
func (s *session) skipEmptyLines() {
	if rest := bytes.TrimLeft(s.input, "\r\n"); len(rest) < len(s.input) {
		s.input = append(s.input[:0], rest...)
	}
}

// admit leaves every refusal to net/http, which words it.
func (s *session) admit(h *head) bool {
	if string(h.query) != s.query {
		var err error
		s.query = string(h.query)
		if s.parameters, err = parseParameters(s.query); err != nil {
			return false
		}
	}
	if string(h.host) != s.host || string(h.authorization) != s.authorization {
		s.host, s.authorization = string(h.host), string(h.authorization)
		if !httpguts.ValidHostHeader(s.host) {
			return false
		}
	}
	s.account = s.caller.Admit(s.host, s.authorization, h.route != countsRoute)
	return s.account != nil
}

// reply runs on a goroutine of the cluster's client, so it leaves anything more than one write to another.
func (s *session) reply() {
	last := s.express.draining.Load()
	err := s.write(last)
	behind := s.socket.Behind()
	if !behind {
		s.held.end()
	}
	s.input, s.exchange = append(s.input[:0], s.input[s.served:]...), nil
	s.skipEmptyLines()
	s.awaitRequest()
	switch {
	case err != nil:
		s.close()
	case last:
		go s.closeOnceSent()
	case behind:
		go s.leave()
	case len(s.input) > 0 || s.ended || !s.letGo():
		go s.serve()
	}
}

func (s *session) write(last bool) error {
	scratch := newScratch()
	defer scratch.release()
	var status int
	scratch.body, status, s.held = s.exchange.finish(scratch.body[:0], s.express.Rejected)
	scratch.response = appendResponse(scratch.response[:0], status, s.express.clock.Load().date, last, scratch.body)
	_, err := s.conn.Write(scratch.response)
	return err
}

func appendResponse(dst []byte, status int, date string, last bool, body []byte) []byte {
	dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(status), 10)
	dst = append(append(dst, ' '), http.StatusText(status)...)
	dst = append(append(dst, "\r\nContent-Type: application/json\r\nDate: "...), date...)
	dst = strconv.AppendInt(append(dst, "\r\nContent-Length: "...), int64(len(body)), 10)
	if last {
		dst = append(dst, "\r\nConnection: close"...)
	}
	return append(append(dst, "\r\n\r\n"...), body...)
}

// awaitRequest starts the time that the caller has to begin a request, or to finish one that it has begun.
func (s *session) awaitRequest() {
	timeout := s.express.IdleTimeout
	if len(s.input) > 0 {
		timeout = s.express.ReadTimeout
	}
	s.deadline.Store(int64(s.express.clock.Load().age + timeout + time.Second))
}

func (s *session) isOverdue() bool { return int64(s.express.clock.Load().age) >= s.deadline.Load() }

func (s *session) release() error {
	defer s.held.end()
	return s.socket.Release(time.Now().Add(s.express.ReadTimeout))
}

func (s *session) leave() {
	if s.release() != nil {
		s.close()
		return
	}
	s.returnToNetHTTP()
}

func (s *session) returnToNetHTTP() {
	left := min(time.Duration(s.deadline.Load())-s.express.clock.Load().age, s.express.ReadTimeout)
	s.caller.Return(s.input, time.Now().Add(left))
	s.express.forget(s)
}

func (s *session) closeOnceSent() {
	_ = s.release() // a caller who has gone needs no answer
	s.close()
}

func (s *session) close() {
	_ = s.conn.Close()
	s.held.end()
	s.express.forget(s)
}
