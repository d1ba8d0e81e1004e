package httpapi

import (
	"bytes"
	"cmp"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/transport/stream"
)

// A session is one connection of Express. It serves one request at a time, and belongs to its thread.
type session struct {
	express *Express
	conn    net.Conn
	caller  Caller
	thread  host.Rounds
	wire    *stream.Stream

	onAnswer, onTurn, onSent func()

	state                     sessionState
	saidIdle                  bool
	deadline, bornAt, lastsTo time.Duration // on the thread's clock
	exchange                  *exchange
	held                      account.Hold // for a reply that has yet to leave

	// A caller nearly always repeats these.
	last                       lastHead
	query, host, authorization string
	parameters                 parameters
}

// idleCheck is how often a session looks whether it is idle. It doesn't say so after each request, which would cost those time.
const idleCheck = time.Second

// A wait under leastQueue is no sign of a busy thread, however short the call's timeout is.
const leastQueue = time.Millisecond

type sessionState uint8

const (
	idle sessionState = iota
	reading
	answering
	gone
)

func (s *session) begin(wire *stream.Stream) stream.Handler {
	s.wire, s.bornAt = wire, s.thread.Now()
	s.lastsTo = s.bornAt + s.express.Age()
	wire.MostRead = maxPlainHead + maxPlainBody // the rest of a larger request waits in the kernel until it has memory
	answered := s.answered
	task := s.thread.NewTask(host.OnLoop, answered)
	s.onAnswer, s.onTurn, s.onSent = task.Wake, s.reply, s.sent
	wire.Footprints.Reading.Add(s.conn, s.caller, answered, task, s.onAnswer, s.onSent)
	s.enter(idle, s.express.IdleTimeout)
	s.checkDeadline()
	return s
}

func (s *session) enter(state sessionState, timeout time.Duration) {
	s.state, s.deadline = state, s.thread.Now()+timeout
	if s.saidIdle {
		s.saidIdle = false
		s.caller.SetIdle(false)
	}
}

// checkDeadline runs often enough for any deadline that is set meanwhile, so that no request has to set a timer.
func (s *session) checkDeadline() {
	switch left := s.deadline - s.thread.Now(); {
	case s.state == gone:
	case left <= 0:
		s.wire.Fail(os.ErrDeadlineExceeded)
	default:
		if s.state == idle && !s.saidIdle {
			s.saidIdle = true
			s.caller.SetIdle(true)
		}
		s.thread.After(min(left, s.express.ReadTimeout, idleCheck), s.checkDeadline)
	}
}

func (s *session) Receive(input []byte) (used int, _ error) {
	request := bytes.TrimLeft(input, "\r\n") // some callers send a line end after a body
	used = len(input) - len(request)
	var payer *account.Account
	h, verdict := s.readHead(request)
	if verdict == plain {
		payer = s.caller.Admit(s.host, s.authorization, h.route != countsRoute)
	}
	if payer != nil && mayNeedParts(payer, h.route, int64(h.bodySize)) {
		payer = nil
	}
	if size := h.size + h.bodySize; payer != nil && len(request) >= size {
		s.enter(answering, account.ReplyTimeout)
		s.wire.Pause()
		s.exchange, s.parameters.waited = newExchange(), s.wire.Waited()
		s.parameters.stampAge.queuedFor = s.wire.HeldFor()
		s.exchange.startWithCopy(payer, h.route, s.parameters, request[h.size:size], s.onAnswer)
		return used + size, nil
	}
	if len(request) > 0 && s.state == idle {
		s.enter(reading, s.express.ReadTimeout)
	}
	if payer == nil && verdict != unfinished {
		s.leave()
	}
	return used, nil
}

// readHead leaves every refusal to net/http, which words it.
func (s *session) readHead(request []byte) (head, verdict) {
	h, repeated := s.last.match(request)
	if repeated {
		return h, plain
	}
	if verdict := h.parse(request); verdict != plain {
		return h, verdict
	}
	if !s.keepValues(&h) {
		return h, other
	}
	had := cap(s.last.text)
	s.last.set(request, &h)
	if cap(s.last.text) != had {
		s.wire.Footprints.Reading.Add(s.last.text)
	}
	return h, plain
}

// keepValues copies those that have changed since the last request, and reports whether they are valid.
func (s *session) keepValues(h *head) (valid bool) {
	var err error
	if string(h.query) != s.query {
		s.query = string(h.query)
		s.wire.Footprints.Reading.Add(s.query)
		s.parameters, err = parseParameters(s.query)
		if err != nil {
			return false
		}
	}
	s.parameters.repeated = h.repeated
	if s.parameters.stampAge, err = parseStampAge(h.stampAge); err != nil {
		return false
	}
	if string(h.host) != s.host || string(h.authorization) != s.authorization {
		s.host, s.authorization = string(h.host), string(h.authorization)
		s.wire.Footprints.Reading.Add(s.host, s.authorization)
		return httpguts.ValidHostHeader(s.host)
	}
	return true
}

// answered replies at once, unless it is to refuse a call that had queued for this thread. Such a caller has to be slowed down.
func (s *session) answered() {
	waited, timeout := s.parameters.waited, cmp.Or(s.parameters.timeout, client.DefaultTimeout)
	if waited >= leastQueue && admission.HasQueued(waited, timeout) && s.exchange.wasShed() {
		readAt := s.deadline - account.ReplyTimeout
		left := timeout - waited - (s.thread.Now() - readAt)
		if refusals := s.caller.Trickle(); refusals != nil && stream.MayTrickle(timeout, left) {
			refusals.Add(s.onTurn)
			return
		}
	}
	s.reply()
}

func (s *session) reply() {
	scratch := newScratch()
	defer scratch.release()
	if s.last.route == countsRoute {
		s.wire.Hurry()
	}
	var status int
	scratch.body, status, s.held = s.exchange.finish(scratch.body[:0])
	s.exchange = nil
	if s.state == gone {
		s.held.End()
		return
	}
	now := s.thread.Now()
	last := s.express.draining.Load() || now >= s.lastsTo || s.express.SendsAway != nil && s.express.SendsAway(now-s.bornAt)
	scratch.response = appendResponse(scratch.response[:0], status, last, scratch.body)
	s.wire.Write(scratch.response)
	s.deadline = now + s.express.ReadTimeout
	if last {
		s.wire.Finish()
	} else {
		s.wire.WhenSent(s.onSent)
	}
}

func (s *session) sent() {
	s.held.End()
	s.enter(idle, s.express.IdleTimeout)
	s.wire.Resume()
	if s.express.closing.Load() {
		s.closeIfIdle()
	}
}

func appendResponse(dst []byte, status int, last bool, body []byte) []byte {
	dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(status), 10)
	dst = append(append(dst, ' '), http.StatusText(status)...)
	dst = append(append(dst, "\r\nContent-Type: application/json\r\nDate: "...), date()...)
	dst = strconv.AppendInt(append(dst, "\r\nContent-Length: "...), int64(len(body)), 10)
	if last {
		dst = append(dst, "\r\nConnection: close"...)
	}
	return append(append(dst, "\r\n\r\n"...), body...)
}

// leave gives the connection back to net/http.
func (s *session) leave() {
	readBy := time.Now().Add(s.deadline - s.thread.Now())
	s.state = gone
	s.wire.Release(func(unread []byte, err error) {
		defer s.express.forget(s)
		if err != nil {
			_ = s.conn.Close()
			return
		}
		s.caller.Return(unread, readBy)
	})
}

func (s *session) closeIfIdle() {
	if s.state == idle {
		s.wire.Finish()
	}
}

func (s *session) End(error) {
	s.state = gone
	_ = s.conn.Close()
	s.held.End()
	s.express.forget(s)
}
