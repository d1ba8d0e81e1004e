package h2_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"example.com/velocity/internal/testing/must"
)

func TestACallerThatIsSlowToReadGetsItsLastReplies(t *testing.T) {
	t.Parallel()
	const size = 400 << 10
	stopping, stop := context.WithCancel(t.Context())
	c := connect(t, serve(stopping, t, time.Minute, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }))
	must.Succeed(t, c.conn.(*net.TCPConn).SetReadBuffer(64<<10))
	stop()
	await[*http2.GoAwayFrame](c)
	must.Succeed(t, errors.Join(
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}), c.WriteWindowUpdate(0, size),
		c.open(1), c.WriteData(1, true, nil), c.WritePing(true, await[*http2.PingFrame](c).Data),
	))
	time.Sleep(2500 * time.Millisecond)
	must.Succeed(t, c.WriteWindowUpdate(0, 1)) // a closed socket would answer with a reset
	for got := 0; got < size; {
		got += len(await[*http2.DataFrame](c).Data())
	}
}
