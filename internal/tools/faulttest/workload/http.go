package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

// grace is how long past its timeout a reply is still awaited.
const grace = 5 * time.Second

// httpCaller talks to one node.
type httpCaller struct {
	client *http.Client
	url    string
	token  string
}

func (c *httpCaller) call(ctx context.Context, op *record.Op, timeout time.Duration) record.Reply {
	ctx, cancel := context.WithTimeout(ctx, timeout+grace)
	defer cancel()
	path := fmt.Sprintf("/v1/counts?timeout_ms=%d", timeout.Milliseconds())
	if op.IsWrite() {
		path = fmt.Sprintf("/v1/events?timeout_ms=%d&strict=%t", timeout.Milliseconds(), op.Strict)
	}
	request, _ := json.Marshal(op.Event) // strings and numbers always encode
	status, body, err := c.exchange(ctx, http.MethodPost, path, request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return record.Reply{Error: err.Error(), Outcome: record.NotSent}
	}
	if err != nil {
		return record.Reply{Error: err.Error()}
	}
	return decodeReply(status, body)
}

func decodeReply(status int, body []byte) record.Reply {
	var reply struct {
		Outcome   string                  `json:"outcome"`
		Duplicate bool                    `json:"duplicate"`
		Time      time.Time               `json:"time"`
		AsOf      time.Time               `json:"as_of"`
		Features  map[string]record.Value `json:"features"`
	}
	err := json.Unmarshal(body, &reply)
	wantStatus := http.StatusOK
	if reply.Outcome == record.Unknown || reply.Outcome == record.Refused {
		wantStatus = http.StatusServiceUnavailable
	}
	if err != nil || status != wantStatus {
		return record.Reply{Error: fmt.Sprintf("HTTP %d: %.300s", status, body)}
	}
	return record.Reply{
		Outcome: reply.Outcome, Duplicate: reply.Duplicate,
		Stamp: unixMilli(reply.Time), AsOf: unixMilli(reply.AsOf), Features: reply.Features,
	}
}

func unixMilli(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func (c *httpCaller) exchange(ctx context.Context, method, path string, body []byte) (status int, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
