package grpcapi

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// A stream pays for its requests in flight from a credit of bytes. When that is used up the server stops reading, and flow control
// holds the caller. The credit starts with room for usualAtOnce requests, and grows while the node has memory to spare.
// It shrinks again once a burst has been answered.
const (
	usualAtOnce   = 16
	usualMessage  = 512 // which an account's EventBytes covers. Any more counts twice, as in a unary call
	maxUnanswered = 1024
)

var errStopping = status.Error(codes.Unavailable, "this node is stopping; requests that have no reply were not started, so send them to another")

// A stream answers each request as soon as it can, so a slow key holds up no other.
type stream struct {
	terms
	wire         h2.Stream
	credit, used int64
	firstCredit  int64
	moreCredit   []account.Hold
	unanswered   int

	replied bool
	stalled bool  // a request waits for credit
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
	credit := t.account.BytesFor(usualAtOnce)
	if err := t.charge(streamBytes + credit); err != nil {
		return err
	}
	s := &stream{terms: *t, credit: credit, firstCredit: credit}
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
	s.shrinkCredit()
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
		cost := s.account.BytesFor(1) + 2*int64(max(len(message)-usualMessage, 0))
		s.stalled = !s.findCredit(cost)
		if s.stalled {
			break
		}
		used += size
		err = s.take(message, cost)
	}
	return used, err
}

// findCredit always lets a lone request through, since nothing else would wake the stream.
func (s *stream) findCredit(cost int64) bool {
	if s.unanswered == maxUnanswered {
		return false
	} else if s.used+cost <= s.credit || s.unanswered == 0 {
		return true
	}
	var more account.Hold
	amount := max(s.account.BytesFor(usualAtOnce), s.used+cost-s.credit)
	granted := more.Take(s.account.Memory, amount, quota.Share.TakeSpare)
	if granted {
		s.moreCredit, s.credit = append(s.moreCredit, more), s.credit+amount
	}
	return granted
}

// shrinkCredit waits until any held replies have left, since the credit pays for those too.
func (s *stream) shrinkCredit() {
	if len(s.moreCredit) > 0 && s.used <= s.firstCredit/2 && !s.stalled && !s.wire.Held() {
		s.endMoreCredit()
	}
}

func (s *stream) endMoreCredit() {
	for i := range s.moreCredit {
		s.moreCredit[i].End()
	}
	s.moreCredit, s.credit = s.moreCredit[:0], s.firstCredit
}

func (s *stream) take(message []byte, cost int64) error {
	r := decodeRequest(noRequest, message)
	defer r.release()
	if r.malformed {
		return errMalformed
	}
	if err := s.authorize(r.kind); err != nil {
		return err
	}
	s.unanswered++
	s.used += cost
	s.start(s.wire.Conn(), r, s, cost)
	return nil
}

func (s *stream) answered(x *exchange) {
	s.unanswered--
	s.used -= x.cost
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
	s.shrinkCredit()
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
		s.endMoreCredit()
	case s.ending && s.replied:
		s.wire.End(nil, trailersOf(s.verdict))
	case s.ending:
		s.wire.End(nil, statusAlone(s.verdict))
	}
}
