package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"time"
)

const (
	// HeartbeatEvery is how often a node gives a sign of life on a stream: some bytes, or status 102 while it reads the request.
	HeartbeatEvery = time.Second
	// SilenceLimit is how long a stream may have none before its node counts as down.
	SilenceLimit = 8 * HeartbeatEvery
)

// A Caller makes one request to the node at addr, and returns the response whatever its status. Client.Call is the real one.
type Caller func(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error)

// A Reader takes the body of a response with status 200.
type Reader func(body io.Reader) error

// Into returns a Reader that decodes JSON.
func Into(reply any) Reader {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(reply) }
}

// Discard is the Reader of a reply that says nothing.
func Discard(io.Reader) error { return nil }

// Ask makes a request, and reads its reply. Any status but 200 is an *Error. Only ctx limits how long it takes.
func (call Caller) Ask(ctx context.Context, addr, method, path string, body []byte, read Reader) error {
	response, err := call(ctx, addr, method, path, bytes.NewReader(body))
	if err != nil {
		if wrapper, ok := errors.AsType[*url.Error](err); ok { // the URL tells an operator nothing
			err = wrapper.Err
		}
		return fmt.Errorf("no answer from %s: %w", addr, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return decodeError(addr, response)
	}
	return read(response.Body)
}

// Stream is Ask for a route that sends heartbeats. It gives up on a node that is silent for SilenceLimit.
func (call Caller) Stream(ctx context.Context, addr, method, path string, body []byte, read Reader) error {
	ctx, watchdog := Watch(ctx, SilenceLimit)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		watchdog.Expect()
		return nil
	}})
	watchdog.Expect()
	return watchdog.End(call.Ask(ctx, addr, method, path, body, func(reply io.Reader) error {
		return read(watchedReader{reply, watchdog})
	}))
}
