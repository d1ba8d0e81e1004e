package grpcapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

// requestBytes is all the memory for requests.
const requestBytes = 1 << 30

// A slowCaller is sent no data until it opens a stream's window.
type slowCaller struct {
	t      *testing.T
	conn   net.Conn
	framer *http2.Framer
	memory *quota.Quota
}

func newSlowCaller(t *testing.T, cluster *apitest.Cluster) slowCaller {
	memory := quota.New(requestBytes, false)
	conn := must.Get(net.Dial("tcp", serve(t, cluster, node{memory: new(memory.For("")), eventBytes: requestBytes / 32})))
	t.Cleanup(func() { _ = conn.Close() })
	must.Get(io.WriteString(conn, http2.ClientPreface))
	c := slowCaller{t, conn, http2.NewFramer(conn, conn), memory}
	must.Succeed(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	must.Succeed(t, c.framer.WriteWindowUpdate(0, 1<<30))
	return c
}

// call sends all of a call with one empty request, and then waits for the headers of its reply, or for a reset.
func (c slowCaller) call(id uint32, method, timeout string) {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":authority", "localhost"}, {":path", method}, {"content-type", "application/grpc"}, {"grpc-timeout", timeout},
	} {
		must.Succeed(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	must.Succeed(c.t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Bytes(), EndHeaders: true}))
	must.Succeed(c.t, c.framer.WriteData(id, true, make([]byte, 5)))
	for {
		if frame := must.Get(c.framer.ReadFrame()).Header(); frame.StreamID == id {
			return
		}
	}
}

// hasMemory reports whether all of it is free within a time.
func (c slowCaller) hasMemory(within time.Duration) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), within)
	defer cancel()
	share := c.memory.For("")
	if !share.Await(ctx, requestBytes) {
		return false
	}
	share.Return(requestBytes)
	return true
}

var bothKindsOfCall = []string{pb.VelocityService_Counts_FullMethodName, pb.VelocityService_Stream_FullMethodName}

func TestAnUnreadReplyIsChargedUntilItsStreamEnds(t *testing.T) {
	for name, end := range map[string]func(slowCaller) error{
		"it is read":           func(c slowCaller) error { return c.framer.WriteWindowUpdate(1, 1<<15) },
		"the caller resets it": func(c slowCaller) error { return c.framer.WriteRSTStream(1, http2.ErrCodeCancel) },
		"the server resets it": func(c slowCaller) error {
			return c.framer.WriteRawFrame(http2.FrameWindowUpdate, 0, 1, make([]byte, 4))
		},
		"the connection ends": func(c slowCaller) error { return c.conn.Close() },
	} {
		for _, method := range bothKindsOfCall {
			t.Run(name+method, func(t *testing.T) {
				t.Parallel()
				c := newSlowCaller(t, new(apitest.Cluster))
				if c.call(1, method, "1H"); c.hasMemory(100 * time.Millisecond) {
					t.Fatal("an unread reply is charged to nobody")
				}
				if must.Succeed(t, end(c)); !c.hasMemory(time.Minute) {
					t.Error("the charge outlasts the stream")
				}
			})
		}
	}
}

func TestACallThatTimesOutAtAnyMomentLeavesNoCharge(t *testing.T) {
	c := newSlowCaller(t, new(apitest.Cluster))
	for n := range uint32(2000) {
		c.call(2*n+1, bothKindsOfCall[n%2], fmt.Sprint(n/4, "u"))
		must.Succeed(t, c.framer.WriteWindowUpdate(2*n+1, 1<<15))
		if !c.hasMemory(time.Minute) {
			t.Fatalf("call %d kept its charge", n)
		}
	}
}
