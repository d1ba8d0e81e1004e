package server

import (
	"context"
	"net/http"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
	"example.com/velocity/internal/transport/stream"
)

const (
	// streamBytes is what a request of HTTP/2 takes besides its unread body.
	streamBytes = 16 << 10
	// largeStream is the size from which it counts as two connections, since its body waits in the process and not in the kernel.
	largeStream = 64 << 10
)

// A multiplexer opens the requests of one connection of HTTP/2, which carries both APIs.
type multiplexer struct {
	*visitor
	httpPlace *account.OwnPlace // so that a probe is never refused
}

// serveHTTP2 gives a connection to a front thread.
func (e *entrance) serveHTTP2(c *connection) error {
	m, thread := multiplexer{&visitor{entrance: e, conn: c}, new(account.OwnPlace)}, e.frontOf(c)
	return m.Socket().Serve(thread, c, nil, func(wire *stream.Stream) stream.Handler {
		wire.Footprints.Reading.Add(c, m.visitor)
		return h2.NewConn(thread, wire, h2.Options{Open: m.open, Stopping: e.stopping, SendsAway: e.sendsAway, Ended: func() { _ = c.Close() }})
	})
}

func (m multiplexer) open(conn *h2.Conn, head *h2.Head) {
	e, c := m.entrance, m.conn
	if grpcapi.IsCall(head) {
		e.rpc.Open(conn, head, m.visitor)
		return
	}
	caller := e.identify(c, security.BearerToken(head.Get("authorization")))
	place, err := m.findPlace(caller, head)
	if err != nil {
		e.noteBusy(c, caller, err)
		httpapi.Refuse(conn, http.StatusServiceUnavailable, "overloaded", err.Error())
		return
	}
	accepted := httpapi.OpenPlain(conn, head, m.visitor, place)
	if !accepted {
		e.bridge.Open(withConnection(context.Background(), c), conn, head, c.RemoteAddr().String(), new(place).End)
	}
}

// findPlace counts a caller's request as the connection that HTTP/1.1 would take, so it needs none of the memory that it may
// have to wait for. A stranger's counts against memory instead, since strangers may keep no caller's connection out.
func (m multiplexer) findPlace(caller security.Caller, head *h2.Head) (place account.Hold, _ error) {
	size := int64(streamBytes + h2.Window)
	if head.ContentLength >= 0 || head.Ended {
		size = streamBytes + min(head.ContentLength, h2.Window)
	}
	share, need, lack := m.conn.port.places.byToken.For(caller.Name), min(1+size/largeStream, 2), m.conn.port.places.refusal
	if caller.Role == security.Nobody {
		share, need, lack = m.entrance.buffers.For(caller.Name), size, httpapi.ErrNoMemory
	}
	found := place.TakeOwn(m.httpPlace) || place.Take(&share, need, quota.Share.Take)
	if !found {
		return place, lack
	}
	return place, nil
}
