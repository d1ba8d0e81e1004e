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
		c, caller, next, need := connectionOf(r), s.callerOf(r), web, int64(streamBytes+streamWindow)
		if r.ContentLength >= 0 {
			need = streamBytes + min(r.ContentLength, streamWindow)
		}
		if grpcapi.IsCall(r) {
			next, need = rpc, need+grpcapi.RelayBytes
			if caller.Role != security.Nobody && !s.claimPlace(w, r, caller) {
				return
			}
		}
		switch share := s.buffers.For(caller.Name); {
		case c.serving.CompareAndSwap(false, true):
			defer c.serving.Store(false)
		case share.Take(need):
			defer share.Return(need)
		default:
			s.refuseAsBusy(w, r, httpapi.ErrNoMemory.Error())
			return
		}
		next.ServeHTTP(w, r)
	})
}
