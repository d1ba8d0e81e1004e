package server

import (
	"net/http"
	"time"

	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// A dialer that offers both HTTP/1.1 and HTTP/2, as proxies do, may want either API. It gets HTTP/2 from net/http, which carries both.

const (
	maxStreams   = 100
	streamWindow = 64 << 10
	streamBytes  = 16 << 10 // besides its unread body
)

func allowHTTP2(web *http.Server) {
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetUnencryptedHTTP2(true) // the port has done the decrypting
	web.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxHeaderBytes, MaxReceiveBufferPerStream: streamWindow,
		MaxReceiveBufferPerConnection: maxStreams * streamWindow, // so that stalled streams hold up no other
		SendPingTimeout:               time.Minute, WriteByteTimeout: writeTimeout,
	}
}

// multiplexed tells gRPC's calls from other requests, and charges a caller for those that share a connection.
// One at a time is covered by the connection's own place, so that a probe is never refused.
func (s *server) multiplexed(rpc, web http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			web.ServeHTTP(w, r)
			return
		}
		c, caller, next := connectionOf(r), s.callerOf(r), web
		// A caller's request counts as the connection that HTTP/1.1 would take, so it needs none of the memory that it may have to wait for.
		// A large one counts as two, since its body waits in the process and not in the kernel.
		from, need, lack := c.port.places.byToken, 1+streamMemory(r)/streamWindow, errTokensConnections
		switch {
		case grpcapi.IsCall(r):
			next, from, need, lack = rpc, s.buffers, streamMemory(r)+grpcapi.RelayBytes, httpapi.ErrNoMemory
			if caller.Role != security.Nobody && !s.claimPlace(w, r, caller) {
				return
			}
		case caller.Role == security.Nobody: // strangers may keep no caller's connection out
			from, need, lack = s.buffers, streamMemory(r), httpapi.ErrNoMemory
		}
		switch share := from.For(caller.Name); {
		case c.serving.CompareAndSwap(false, true):
			defer c.serving.Store(false)
		case share.Take(need):
			defer share.Return(need)
		default:
			s.refuseAsBusy(w, r, lack.Error())
			return
		}
		next.ServeHTTP(w, r)
	})
}

func streamMemory(r *http.Request) int64 {
	if r.ContentLength < 0 {
		return streamBytes + streamWindow
	}
	return streamBytes + min(r.ContentLength, streamWindow)
}
