package h2

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// NetHTTP serves requests with a handler of net/http, each on a goroutine of its own.
type NetHTTP struct {
	Handler http.Handler
	// The timeouts are as an http.Server's. A Read or Write that passes one cuts its stream off.
	ReadTimeout, WriteTimeout time.Duration
	Log                       *slog.Logger
}

// Open accepts the request that is being opened, and calls done once it has been served.
func (n *NetHTTP) Open(ctx context.Context, c *Conn, head *Head, remoteAddr string, done func()) {
	now := time.Now()
	w := &response{
		bridge: c.Bridge(ctx), header: http.Header{}, readBy: now.Add(n.ReadTimeout), writeBy: now.Add(n.WriteTimeout),
		headOnly: head.Method == http.MethodHead, owesContinue: strings.EqualFold(head.Get("expect"), "100-continue"),
	}
	r := &http.Request{
		Method: head.Method, Host: head.Authority, RequestURI: head.Path, RemoteAddr: remoteAddr,
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, Body: body{w}, ContentLength: head.ContentLength,
	}
	if head.Ended {
		r.Body, r.ContentLength = http.NoBody, 0
	}
	for _, f := range head.Fields {
		r.Header.Add(f.Name, f.Value)
	}
	go func() {
		defer done()
		n.serve(w, r.WithContext(w.bridge.ctx))
	}()
}

func (n *NetHTTP) serve(w *response, r *http.Request) {
	defer func() {
		if cause := recover(); cause != nil {
			w.bridge.Abort()
			n.Log.Warn("a request's handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if err == nil && httpguts.ValidHostHeader(r.Host) {
		n.Handler.ServeHTTP(w, r)
	} else {
		w.WriteHeader(http.StatusBadRequest)
	}
	w.WriteHeader(http.StatusOK)
	w.bridge.End(nil)
}

// A response is an http.ResponseWriter that buffers nothing.
type response struct {
	bridge                        *Bridge
	header                        http.Header
	readBy, writeBy               time.Time
	headOnly, owesContinue, begun bool
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun = true
	w.header.Del("Connection")
	w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	fields := []Field{{Name: ":status", Value: strconv.Itoa(status)}}
	for name, values := range w.header {
		for _, value := range values {
			fields = append(fields, Field{Name: strings.ToLower(name), Value: value})
		}
	}
	w.bridge.WriteHeaders(fields)
}

func (w *response) Write(data []byte) (int, error) {
	if !w.begun && w.header["Content-Type"] == nil {
		w.header.Set("Content-Type", http.DetectContentType(data))
	}
	w.WriteHeader(http.StatusOK)
	if w.headOnly {
		return len(data), nil
	}
	return w.by(w.writeBy, w.bridge.Write, data)
}

// by makes a transfer that must end by a deadline, unless that is zero.
func (w *response) by(deadline time.Time, transfer func([]byte) (int, error), data []byte) (int, error) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), w.bridge.Abort).Stop()
	}
	return transfer(data)
}

// These are for http.ResponseController.

func (w *response) Flush() { w.WriteHeader(http.StatusOK) }

func (w *response) SetReadDeadline(at time.Time) error {
	w.readBy = at
	return nil
}

func (w *response) SetWriteDeadline(at time.Time) error {
	w.writeBy = at
	return nil
}

type body struct{ w *response }

func (b body) Read(into []byte) (int, error) {
	w := b.w
	if w.owesContinue && !w.begun {
		w.owesContinue = false
		w.bridge.WriteHeaders([]Field{{Name: ":status", Value: "100"}})
	}
	return w.by(w.readBy, w.bridge.Read, into)
}

func (body) Close() error { return nil }
