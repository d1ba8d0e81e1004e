package h2_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func echo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Filler", strings.Repeat("x", int(max(r.ContentLength, 0)%40_000)))
	_, _ = io.Copy(w, r.Body)
}

func serve(stopping context.Context, t testing.TB, timeout time.Duration, handler http.HandlerFunc) (addr string) {
	bridge := h2.NetHTTP{Handler: handler, ReadTimeout: timeout, WriteTimeout: timeout, Log: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait) // so every handler must end with its connection
	return apitest.ServeHTTP2(stopping, t, func(c *h2.Conn, head *h2.Head) {
		serving.Add(1)
		bridge.Open(context.WithoutCancel(stopping), c, head, "", serving.Done)
	})
}

func TestBodiesOfEverySizeCrossOneConnectionSideBySide(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 10_000, MaxDecoderHeaderTableSize: 100}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn := must.Get(transport.NewClientConn(t.Context(), "http", serve(t.Context(), t, time.Minute, echo)))
	defer conn.Close()
	var callers sync.WaitGroup
	for _, size := range []int{0, 1, 16 << 10, 16<<10 + 1, h2.Window, h2.Window + 1, 1 << 20, 5 << 20} {
		callers.Go(func() {
			sent := make([]byte, size)
			must.Get(rand.Read(sent))
			response := must.Get(conn.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://n1/", bytes.NewReader(sent))))) //nolint:bodyclose // on the next line
			defer response.Body.Close()
			if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, sent) || len(response.Header.Get("Filler")) != size%40_000 {
				t.Errorf("%d bytes came back as %d others, with %v", size, len(got), err)
			}
		})
	}
	callers.Wait()
}

// A caller writes its own frames.
type caller struct {
	*http2.Framer
	t    *testing.T
	conn net.Conn
}

func connect(t *testing.T, addr string) caller {
	conn := must.Get(net.Dial("tcp", addr))
	t.Cleanup(func() { _ = conn.Close() })
	must.Succeed(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(conn, http2.ClientPreface))
	c := caller{http2.NewFramer(conn, conn), t, conn}
	c.AllowIllegalWrites = true
	must.Succeed(t, c.WriteSettings())
	return c
}

func head(more ...string) []byte {
	var block bytes.Buffer
	encoder, fields := hpack.NewEncoder(&block), append([]string{":method", "POST", ":scheme", "http", ":path", "/"}, more...)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(h2.Field{Name: fields[i], Value: fields[i+1], Sensitive: true})
	}
	return block.Bytes()
}

func (c caller) open(id uint32, fields ...string) error {
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: head(fields...), EndHeaders: true})
}

// await returns the next frame of a type. A reset or a GOAWAY that it doesn't await fails the test.
func await[F http2.Frame](c caller) F {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		must.Succeed(c.t, err)
		if wanted, is := frame.(F); is {
			return wanted
		}
		if ping, is := frame.(*http2.PingFrame); is && !ping.IsAck() {
			must.Succeed(c.t, c.WritePing(true, ping.Data))
		}
		if kind := frame.Header().Type; kind == http2.FrameRSTStream || kind == http2.FrameGoAway {
			c.t.Fatalf("got %+v", frame)
		}
	}
}

func (c caller) expectEcho(id uint32) {
	c.t.Helper()
	must.Succeed(c.t, c.WriteDataPadded(id, true, []byte("hello"), make([]byte, 9)))
	if got := await[*http2.DataFrame](c); string(got.Data()) != "hello" || got.StreamID != id || !await[*http2.DataFrame](c).StreamEnded() {
		c.t.Fatalf("stream %d got no echo", id)
	}
}

func TestAStopRefusesNoRequestThatWasOnItsWay(t *testing.T) {
	stopping, stop := context.WithCancel(t.Context())
	c := connect(t, serve(stopping, t, time.Minute, echo))
	stop()
	if warning := await[*http2.GoAwayFrame](c); warning.LastStreamID != math.MaxInt32 {
		t.Fatalf("the first GOAWAY refuses the streams after %d", warning.LastStreamID)
	}
	must.Succeed(t, errors.Join(c.open(1), c.WritePing(true, await[*http2.PingFrame](c).Data)))
	c.expectEcho(1)
	if last := await[*http2.GoAwayFrame](c); last.LastStreamID != 1 || last.ErrCode != http2.ErrCodeNo {
		t.Errorf("the last GOAWAY is %+v", last)
	}
	if _, err := c.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Errorf("a caller who stayed got %v", err)
	}
}

func TestABadRequestEndsOnlyItsOwnStream(t *testing.T) {
	addr := serve(t.Context(), t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Echo") == "" {
			<-r.Context().Done()
		}
		echo(w, r)
	})
	for name, send := range map[string]func(caller) error{
		"a capital in a name":   func(c caller) error { return c.open(1, "Trace", "1") },
		"a line end in a value": func(c caller) error { return c.open(1, "trace", "1\r\nx: y") },
		"two paths":             func(c caller) error { return c.open(1, ":path", "/other") },
		"a header of HTTP/1":    func(c caller) error { return c.open(1, "transfer-encoding", "chunked") },
		"a length that is wrong": func(c caller) error {
			return errors.Join(c.open(1, "content-length", "2"), c.WriteData(1, true, []byte("1")))
		},
		"too large a window": func(c caller) error { return errors.Join(c.open(1), c.WriteWindowUpdate(1, math.MaxInt32)) },
		"too many headers":   func(c caller) error { return c.open(1, strings.Fields(strings.Repeat("a b ", 1000))...) },
		"more than its window": func(c caller) (err error) {
			err = c.open(1)
			for sent := 0; sent <= h2.Window; sent += 1000 {
				err = errors.Join(err, c.WriteData(1, false, make([]byte, 1000)))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, addr)
			must.Succeed(t, send(c))
			await[*http2.RSTStreamFrame](c)
			must.Succeed(t, c.open(3, "echo", "1"))
			c.expectEcho(3)
		})
	}
}

func TestACallThatIsCancelledBeforeItIsSentLeavesTheConnectionServing(t *testing.T) {
	c := connect(t, serve(t.Context(), t, time.Minute, echo))
	must.Succeed(t, errors.Join(c.open(1), c.WriteRSTStream(3, http2.ErrCodeCancel), c.open(5)))
	c.expectEcho(1)
	c.expectEcho(5)
}

func TestOnlyGRPCMayNameAnAuthorityThatIsNoHost(t *testing.T) {
	c := connect(t, serve(t.Context(), t, time.Minute, echo))
	must.Succeed(t, c.open(1, ":authority", "fraud/counts"))
	fields := must.Get(hpack.NewDecoder(0, nil).DecodeFull(await[*http2.HeadersFrame](c).HeaderBlockFragment()))
	if fields[0].Value != "400" {
		t.Errorf("an HTTP request got %v", fields)
	}
}

func TestABrokenConnectionIsToldWhy(t *testing.T) {
	addr := serve(t.Context(), t, time.Minute, echo)
	for want, send := range map[http2.ErrCode]func(caller) error{
		http2.ErrCodeProtocol:    func(c caller) error { return c.WriteData(1, true, nil) },
		http2.ErrCodeFlowControl: func(c caller) error { return c.WriteWindowUpdate(0, math.MaxInt32) },
		http2.ErrCodeFrameSize: func(c caller) error {
			_, err := c.conn.Write([]byte{1, 0, 0, 0, 0, 0, 0, 0, 1})
			return err
		},
		http2.ErrCodeCompression: func(c caller) error {
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		},
		http2.ErrCodeEnhanceYourCalm: func(c caller) error { // headers without an end
			err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 80 << 10 / 9 {
				err = errors.Join(err, c.WriteContinuation(1, false, nil))
			}
			return err
		},
	} {
		c := connect(t, addr)
		must.Succeed(t, send(c))
		if got := await[*http2.GoAwayFrame](c).ErrCode; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestASlowSenderAndASlowReaderAreCutOff(t *testing.T) {
	c := connect(t, serve(t.Context(), t, 10*time.Millisecond, echo))
	must.Succeed(t, errors.Join(c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}), c.open(1), c.open(3), c.WriteData(3, true, []byte("a"))))
	if first, second := await[*http2.RSTStreamFrame](c).StreamID, await[*http2.RSTStreamFrame](c).StreamID; first+second != 4 {
		t.Errorf("streams %d and %d were reset", first, second)
	}
}

func FuzzAnyFramesLeaveTheServerServing(f *testing.F) {
	var frames bytes.Buffer
	c := caller{Framer: http2.NewFramer(&frames, nil)}
	must.Succeed(f, errors.Join(
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}), c.open(1, "content-length", "2"), c.open(3),
		c.WriteData(1, true, []byte("ab")), c.WriteWindowUpdate(1, 1), c.WritePing(false, [8]byte{}), c.WriteRSTStream(3, http2.ErrCodeCancel),
	))
	f.Add(frames.Bytes())
	addr := serve(f.Context(), f, time.Minute, echo)
	f.Fuzz(func(t *testing.T, frames []byte) {
		odd := connect(t, addr).conn.(*net.TCPConn)
		_, _ = odd.Write(frames) // the server may hang up first
		_ = odd.CloseWrite()
		_, _ = io.Copy(io.Discard, odd)
		c := connect(t, addr)
		must.Succeed(t, c.open(1))
		c.expectEcho(1)
	})
}
