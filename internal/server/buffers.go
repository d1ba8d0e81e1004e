package server

import (
	"context"
	"net"
	"net/http"

	"google.golang.org/grpc/peer"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// newBuffers returns the memory for callers' requests in progress, out of a node's bound.
func newBuffers(memory int64, hasTokens bool) *quota.Quota {
	return quota.New(max(memory/8, 32<<20), hasTokens)
}

// buffered has a large request wait, unread, until its caller has memory for it.
func (s *server) buffered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		account := s.accountOf(r)
		if need, share := account.MemoryFor(r), account.Memory; need > 0 {
			ctx, cancel := context.WithTimeout(r.Context(), readTimeout/2)
			defer cancel()
			if !share.Await(ctx, need) {
				s.refuseAsBusy(w, r, httpapi.ErrNoMemory.Error())
				return
			}
			defer share.Return(need)
		}
		next.ServeHTTP(w, r)
	})
}

func (s *server) refuseAsBusy(w http.ResponseWriter, r *http.Request, why string) {
	s.quiet.warn("a caller is at its limit", "caller", s.callerOf(r).Name, "from", r.RemoteAddr, "error", why)
	if grpcapi.IsCall(r) {
		grpcapi.WriteUnavailable(w, why)
		return
	}
	if r.ProtoMajor == 1 { // under HTTP/2, it would fail the other requests that a proxy has just sent there
		w.Header().Set("Connection", "close")
	}
	httpapi.WriteError(w, http.StatusServiceUnavailable, "overloaded", why)
}

// A grpcConnection can be found from its calls, to which gRPC shows only its addresses.
type grpcConnection struct{ *connection }

type grpcAddr struct {
	net.Addr
	conn *connection
}

func (c grpcConnection) LocalAddr() net.Addr { return grpcAddr{c.connection.LocalAddr(), c.connection} }

// relayed stands for the connection of a call that came through net/http, and has claimed its place there.
var relayed connection

// grpcShare returns the memory of a call's sender, or an error if its token has too many connections.
func (s *server) grpcShare(ctx context.Context, token string) (quota.Share, error) {
	from, _ := peer.FromContext(ctx)
	c := &relayed
	if addr, direct := from.LocalAddr.(grpcAddr); direct {
		c = addr.conn
	}
	caller := s.identify(c, token)
	if caller.Role == security.Nobody || c == &relayed {
		return s.buffers.For(caller.Name), nil
	}
	return s.buffers.For(caller.Name), c.port.places.claim(c, caller.Name)
}
