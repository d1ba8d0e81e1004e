package grpcapi

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// A stream has a slot for each request in flight. Without a free one the server stops reading, and flow control holds the caller.
// It starts with slotsAtOnce, and gets as many more whenever it runs out and the node has memory to spare.
const (
	slotsAtOnce   = 16
	maxUnanswered = 1024
)

var errStopping = status.Error(codes.Unavailable, "this node is stopping; requests that have no reply were not started, so send them to another")

// A stream answers each request as soon as it can, so a slow key holds up no other.
type stream struct {
	terms
	wire       h2.Stream
	moreSlots  []account.Hold
	unanswered int

	replied bool
	stalled bool  // a request waits for a slot
	ending  bool  // it takes no more requests
	verdict error // with which it ends
	closed  bool
}

func openStream(conn *h2.Conn, t *terms) error {
	if err := t.authorize(countsRequest); err != nil {
		return err
	}
	if conn.Stopping() {
		return errStopping
	}
	if err := t.charge(streamBytes + t.account.BytesFor(slotsAtOnce)); err != nil {
		return err
	}
	s := &stream{terms: *t}
	conn.Accept(&s.wire, s)
	conn.Footprint().Add(s, s.token)
	return nil
}

func (s *stream) Receive(body []byte, ended bool) (used int) {
	if s.ending {
		return len(body)
	}
	if s.wire.Conn().Stopping() {
		s.verdict = errStopping
	} else {
		used, s.verdict = s.takeRequests(body, ended)
	}
	s.ending = s.verdict != nil || ended && used == len(body)
	s.endIfAnswered()
	return used
}

func (s *stream) takeRequests(body []byte, ended bool) (used int, err error) {
	_, s.role, err = s.caller.Identify(s.token) // so that a withdrawn credential ends its streams
	for err == nil && !s.wire.Held() {
		message, size, failure := s.nextMessage(body[used:], ended)
		if size == 0 || failure != nil {
			return used, failure
		}
		s.stalled = !s.findSlot()
		if s.stalled {
			break
		}
		used += size
		err = s.take(message)
	}
	return used, err
}

func (s *stream) findSlot() bool {
	slots := (1 + len(s.moreSlots)) * slotsAtOnce
	if s.unanswered < slots {
		return true
	}
	var more account.Hold
	granted := slots < maxUnanswered && more.Take(s.account.Memory, s.account.BytesFor(slotsAtOnce), quota.Share.TakeSpare)
	if granted {
		s.moreSlots = append(s.moreSlots, more)
	}
	return granted
}

func (s *stream) take(message []byte) error {
	r := decodeRequest(noRequest, message)
	defer r.release()
	if r.malformed {
		return errMalformed
	}
	if err := s.authorize(r.kind); err != nil {
		return err
	}
	s.unanswered++
	s.start(s.wire.Conn(), r, s)
	return nil
}

func (s *stream) answered(x *exchange) {
	s.unanswered--
	if !s.replied {
		s.replied = true
		s.wire.WriteHeaders(replyHeaders)
	}
	r := responders.Get().(*responder)
	s.wire.Write(r.streamResponse(x))
	responders.Put(r)
	if s.stalled {
		s.wire.Resume()
	}
	s.endIfAnswered()
}

func (s *stream) Closed() {
	s.closed = true
	s.endIfAnswered()
}

func (s *stream) endIfAnswered() {
	switch {
	case s.unanswered > 0:
	case s.closed:
		s.charged.End()
		for i := range s.moreSlots {
			s.moreSlots[i].End()
		}
	case s.ending && s.replied:
		s.wire.End(nil, trailersOf(s.verdict))
	case s.ending:
		s.wire.End(nil, statusAlone(s.verdict))
	}
}
