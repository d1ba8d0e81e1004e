package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/poller"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// The limits on slow and idle HTTP callers.
const (
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	writeTimeout   = client.MaxTimeout + 2*readTimeout
	idleTimeout    = 2 * time.Minute
)

// A webServer is net/http, and where the system allows it, the cheaper server of plain requests.
type webServer struct {
	*http.Server
	express *httpapi.Express
}

func (s *server) newWebServer(requests *client.Client, others *admin.Client, rpc http.Handler) webServer {
	express, err := httpapi.NewExpress(requests, httpapi.ExpressOptions{
		Caller:      func(c net.Conn) httpapi.Caller { return expressCaller{c.(*connection), s} },
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout, FrameGap: pool.Gap, Rejected: s.noteRejected,
	})
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		s.Log.Warn("HTTP requests will cost more than they should", "error", err)
	}
	api := httpapi.New(s.accountOf, express)
	api.Rejected = s.noteRejected
	web := &http.Server{
		Handler:        s.limited(s.multiplexed(rpc, s.routes(api, others))),
		ConnContext:    withConnection,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	}
	allowHTTP2(web)
	return webServer{web, express}
}

// limited holds requests to maxHeaderBytes, which net/http lets them pass by some KiB, and ends connections while the node drains.
func (s *server) limited(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.draining.Load() {
			w.Header().Set("Connection", "close")
		}
		size := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				size += len(name) + len(": \r\n") + len(value)
			}
		}
		if size > maxHeaderBytes {
			httpapi.WriteError(w, http.StatusRequestHeaderFieldsTooLarge, "too_large", "the headers are over 16 KiB")
			return
		}
		next.ServeHTTP(w, r)
	})
}

// drain ends each connection with its next reply. Closing an idle one would lose a request that is on its way.
func (w webServer) drain() {
	if w.express != nil {
		w.express.Drain()
	}
}

// shutdown lets the requests in progress finish until ctx ends, and then cuts them off.
func (w webServer) shutdown(ctx context.Context) {
	if w.express != nil {
		w.express.Shutdown(ctx) // first, as it may hand requests to net/http
	}
	if w.Shutdown(ctx) != nil {
		_ = w.Close()
	}
}

type expressCaller struct {
	conn   *connection
	server *server
}

func (c expressCaller) Socket() *poller.Socket { return c.conn.polled }

func (c expressCaller) Admit(host, authorization string, write bool) *httpapi.Account {
	role := security.Read
	if write {
		role = security.Record
	}
	caller := c.server.identify(c.conn, security.BearerToken(authorization))
	if c.server.judge(c.conn, caller, role, claims{host: host}) != nil {
		return nil
	}
	return c.server.accounts.of(caller.Name)
}

func (c expressCaller) Return(unread []byte, readBy time.Time) {
	c.conn.readBy = readBy
	c.conn.unread = append(unread, c.conn.unread...)
	c.conn.port.http.give(c.conn)
}
