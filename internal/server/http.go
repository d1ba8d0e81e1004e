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

func (s *server) newWebServer(requests *client.Client, others *admin.Client) webServer {
	express, err := httpapi.NewExpress(requests, httpapi.ExpressOptions{
		Caller:      func(c net.Conn) httpapi.Caller { return expressCaller{c.(*connection), s} },
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout, FrameGap: pool.Gap,
	})
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		s.Log.Warn("HTTP requests will cost more than they should", "error", err)
	}
	return webServer{express: express, Server: &http.Server{
		Handler:        s.routes(httpapi.New(requests, express), others),
		ConnContext:    withConnection,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	}}
}

// drain closes each connection once it is idle.
func (w webServer) drain() {
	if w.express != nil {
		w.express.Drain()
	}
	w.SetKeepAlivesEnabled(false)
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

func (c expressCaller) May(host, authorization string, write bool) bool {
	role := security.Read
	if write {
		role = security.Record
	}
	return c.server.judge(c.conn, role, claims{host: host, authorization: authorization}) == nil
}

func (c expressCaller) Return(unread []byte) {
	c.conn.unread = append(unread, c.conn.unread...)
	c.conn.port.http.give(c.conn)
}
