package grpcapi

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/test/bufconn"
)

const (
	// RelayBytes is the most that a relayed call holds of its replies.
	RelayBytes  = relayWindow + relayCopy
	relayWindow = 64 << 10
	relayCopy   = 4 << 10
	statusField = "Grpc-Status"
)

// IsCall reports whether a request is one of gRPC.
func IsCall(r *http.Request) bool {
	return r.ProtoMajor == 2 && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
}

// WriteUnavailable refuses a call that came through net/http, with headers alone. why must be printable ASCII without a percent sign.
func WriteUnavailable(w http.ResponseWriter, why string) {
	w.Header().Set("Content-Type", "application/grpc")
	w.Header().Set(statusField, strconv.Itoa(int(codes.Unavailable)))
	w.Header().Set("Grpc-Message", why)
}

// A relay takes calls that came through net/http to the gRPC server, over connections in memory.
// That server's own ServeHTTP would read a stream without flow control, and apply none of its limits.
type relay struct {
	listener  *bufconn.Listener
	transport http.Transport
}

func newRelay() *relay {
	r := &relay{listener: bufconn.Listen(streamWindow)}
	r.transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return r.listener.DialContext(ctx) }
	r.transport.HTTP2, r.transport.DisableCompression = &http.HTTP2Config{MaxReceiveBufferPerStream: relayWindow}, true
	r.transport.Protocols = new(http.Protocols)
	r.transport.Protocols.SetUnencryptedHTTP2(true)
	return r
}

// ServeHTTP serves a call on a connection that carries other requests too.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := s.relay.pass(w, r); err != nil {
		w.Header().Set("Content-Type", "application/grpc")
		w.Header().Set(http.TrailerPrefix+statusField, strconv.Itoa(int(codes.Unavailable)))
	}
}

func (rl *relay) pass(w http.ResponseWriter, r *http.Request) error {
	control := http.NewResponseController(w)
	if err := errors.Join(control.SetReadDeadline(time.Time{}), control.SetWriteDeadline(time.Time{})); err != nil { // streams last
		return err
	}
	call := r.Clone(r.Context())
	call.URL.Scheme, call.URL.Host, call.RequestURI = "http", "relay", ""
	response, err := rl.transport.RoundTrip(call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	if response.Header.Get(statusField) != "" { // these headers are the trailers too, so they must end the stream
		return nil
	}
	for buffer := make([]byte, relayCopy); err == nil; {
		if err = control.Flush(); err == nil {
			var n int
			n, err = response.Body.Read(buffer)
			_, _ = w.Write(buffer[:n]) // Flush reports a caller who has gone
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	for name, values := range response.Trailer {
		w.Header()[http.TrailerPrefix+name] = values
	}
	return nil
}
