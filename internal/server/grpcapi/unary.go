package grpcapi

import (
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// A unary is a call with one request. It is reused once its stream has closed and its work is done.
type unary struct {
	terms
	stream h2.Stream
	kind   requestKind
	large  account.Hold

	taken, working, closed bool
}

var unaries = sync.Pool{New: func() any { return new(unary) }}

func openUnary(conn *h2.Conn, t *terms, kind requestKind) error {
	if err := t.authorize(kind); err != nil {
		return err
	}
	if need := callBytes + t.account.BytesFor(1); need > account.FreeBytes || !t.charged.TakeOwn(t.caller.OwnPlace()) {
		if err := t.charge(need); err != nil {
			return err
		}
	}
	u := unaries.Get().(*unary)
	*u = unary{terms: *t, kind: kind}
	conn.Accept(&u.stream, u)
	u.stream.ResetAfter(account.ReplyTimeout)
	return nil
}

func (u *unary) Receive(body []byte, ended bool) (used int) {
	if u.taken {
		return len(body)
	}
	message, used, err := u.nextMessage(body, ended)
	switch {
	case err != nil:
	case used > 0:
		err = u.take(message)
	case ended:
		err = errMalformed
	case len(body) > smallMessage: // it is charged at one go, so that parts of many don't fill the memory
		err = u.chargeLarge(maxMessage)
	}
	if err != nil {
		u.stream.End(nil, statusAlone(err))
	}
	u.taken = used > 0 || err != nil
	return used
}

func (u *unary) chargeLarge(size int) error {
	if size <= smallMessage || u.large != (account.Hold{}) || u.large.Take(u.account.Memory, 2*int64(size), quota.Share.Take) {
		return nil
	}
	return errNoMemory
}

func (u *unary) take(message []byte) error {
	if err := u.chargeLarge(len(message)); err != nil {
		return err
	}
	r := decodeRequest(u.kind, message)
	defer r.release()
	if r.malformed {
		return errMalformed
	}
	u.working = true
	u.start(u.stream.Conn(), r, u, 0)
	return nil
}

func (u *unary) answered(x *exchange) {
	u.working = false
	switch {
	case u.closed:
		u.release()
	case x.mistake != nil:
		u.stream.End(nil, statusAlone(statusOfMistake(x.mistake)))
	default:
		r := responders.Get().(*responder)
		u.stream.WriteHeaders(replyHeaders)
		u.stream.End(r.unaryResponse(x), okTrailers)
		responders.Put(r)
	}
}

func (u *unary) Closed() {
	u.closed = true
	if !u.working {
		u.release()
	}
}

func (u *unary) release() {
	u.charged.End()
	u.large.End()
	unaries.Put(u)
}

func statusOfMistake(mistake error) error {
	if errors.Is(mistake, client.ErrReadOnly) { // a proxy's own token
		return errForbidden
	}
	detailed, err := status.New(codes.InvalidArgument, mistake.Error()).WithDetails(errorMessage(mistake))
	if err != nil {
		return err
	}
	return detailed.Err()
}
