package server

import (
	"log/slog"
	"net"
	"net/http"
	"time"

	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/security"
)

// The limits on slow and idle HTTP callers.
const (
	maxHeaderBytes = 16 << 10
	idleTimeout    = 2 * time.Minute
)

// startWeb makes the servers of the HTTP API: net/http, and the front threads' for plain requests and for HTTP/2.
func (e *entrance) startWeb(routes *http.ServeMux) {
	e.express = httpapi.NewExpress(httpapi.ExpressOptions{
		Caller: func(c net.Conn) httpapi.Caller { return &visitor{entrance: e, conn: c.(*connection)} },
		Age:    account.ConnectionAge, SendsAway: e.sendsAway, ReadTimeout: account.ReadTimeout, IdleTimeout: idleTimeout,
	})
	e.addCallersRoutes(routes, httpapi.New(e.accountOf, e.express))
	handler, log := e.limited(routes), e.quiet.log
	e.bridge = &h2.NetHTTP{Handler: handler, ReadTimeout: account.ReadTimeout, WriteTimeout: account.ReplyTimeout, Log: log}
	e.web = &http.Server{
		Handler:        handler,
		ConnContext:    withConnection,
		ConnState:      func(c net.Conn, state http.ConnState) { c.(*connection).setIdle(state == http.StateIdle) },
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    account.ReadTimeout,
		WriteTimeout:   account.ReplyTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
}

// addCallersRoutes adds what both a node and a proxy serve.
func (e *entrance) addCallersRoutes(routes *http.ServeMux, api http.Handler) {
	mount := e.mounter(routes)
	mount("/healthz", security.Nobody, http.HandlerFunc(reportAlive))
	mount(httpapi.OpenAPIPath, security.Nobody, api)
	mount("/", security.Nobody, http.HandlerFunc(reportNotFound))

	mount(httpapi.CountsPath, security.Read, e.buffered(api))
	mount("/metrics", security.Read, e.metrics.Handler())

	mount(httpapi.EventsPath, security.Record, e.buffered(api))
	mount(httpapi.BatchPath, security.Record, e.buffered(api))
}

// mounter returns a function that adds a route for the callers who have a role.
func (e *entrance) mounter(routes *http.ServeMux) func(pattern string, role security.Role, handler http.Handler) {
	return func(pattern string, role security.Role, handler http.Handler) {
		routes.Handle(pattern, e.require(role, handler))
	}
}

// limited holds requests to maxHeaderBytes, which net/http lets them pass by some KiB, and ends connections while the node drains or is cut off.
func (e *entrance) limited(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e.draining.Load() || e.cutOff.Load() && e.sendsAway(time.Since(connectionOf(r).since)) {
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
