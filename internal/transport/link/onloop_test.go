package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/transport/stream"
)

func startLoop(tb testing.TB) *realhost.Loop {
	loop, err := realhost.NewLoop()
	must.Succeed(tb, err)
	tb.Cleanup(loop.Close)
	return loop
}

// A script is a Handler that answers as a test tells it to.
type script struct {
	answer func(frame []byte, send func([]byte)) error
	send   func([]byte)
	ends   int
}

func (s *script) Handle(frame []byte) error { return s.answer(frame, s.send) }
func (s *script) End()                      { s.ends++ }

// serve returns why the connection ended.
func serve(tb testing.TB, c *Conn, answer func(frame []byte, send func([]byte)) error) <-chan error {
	loop, s := startLoop(tb), &script{answer: answer}
	ended, begun, done := make(chan error, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		ended <- c.ServeOn(loop, func(send func([]byte)) Handler {
			s.send = send
			close(begun)
			return s
		})
	}()
	tb.Cleanup(func() {
		c.Close()
		<-done
		if ends := host.Await(loop, func() int { return s.ends }); ends != 1 {
			tb.Errorf("the handler was told of %d ends", ends)
		}
	})
	receive(tb, begun)
	return ended
}

func echo(frame []byte, send func([]byte)) error {
	send(frame)
	return nil
}

// giveHeadStart waits for some sends that nobody reads yet, but not so long that a starved link would count as stalled.
func giveHeadStart(t *testing.T, send func()) {
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		send()
	}()
	t.Cleanup(func() { <-sent })
	select {
	case <-sent:
	case <-time.After(stalledChecks / 5 * checkEvery):
	}
}

func TestALoopEchoesFramesOfEverySizeInOrder(t *testing.T) {
	frame := func(i int) string { return fmt.Sprint(i) + strings.Repeat("x", i*i*i%100_000) }
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		const count = 300
		serve(t, accepted, echo)
		giveHeadStart(t, func() {
			for i := range count {
				dialled.Send([]byte(frame(i)))
			}
		})
		frames, _ := collect(dialled) // only now, so that the loop has had to wait for room
		for i := range count {
			if got := receive(t, frames); got != frame(i) {
				t.Fatalf("frame %d is wrong: %.20s", i, got)
			}
		}
		largest := strings.Repeat("abcdefgh", MaxFrame/8)
		if dialled.Send([]byte(largest)); receive(t, frames) != largest {
			t.Error("the largest frame changed")
		}
	})
}

func TestWhyAConnectionOnALoopEnds(t *testing.T) {
	needs.FullRun(t)
	refusal := errors.New("a bad frame")
	flood := func(_ []byte, send func([]byte)) error {
		for frame := make([]byte, 1<<20); len(frame) > 0; frame = frame[1<<13:] {
			send(frame)
		}
		return nil
	}
	speak := func(dialled, _ *Conn) { dialled.Send([]byte("frame")) }
	for name, c := range map[string]struct {
		answer func([]byte, func([]byte)) error
		act    func(dialled, accepted *Conn)
		want   error
	}{
		"the handler refuses": {func([]byte, func([]byte)) error { return refusal }, speak, refusal},
		"too much is queued":  {flood, speak, ErrBacklog},
		"the dialer leaves":   {echo, func(dialled, _ *Conn) { _ = dialled.socket.tcp.(*net.TCPConn).CloseWrite() }, io.EOF},
		"this end closes it": {echo, func(dialled, accepted *Conn) {
			speak(dialled, accepted)
			frames, _ := collect(dialled)
			<-frames
			accepted.Close()
		}, net.ErrClosed},
		"the dialer hangs": {echo, func(dialled, accepted *Conn) {
			dialled.stopWatching()
			speak(dialled, accepted)
		}, ErrSilent},
		"a frame is too large": {echo, func(dialled, _ *Conn) {
			_, _ = dialled.socket.tcp.Write(dialled.seal([]byte{255, 255, 255, 255}))
		}, ErrFrameTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
				ended := serve(t, accepted, c.answer)
				c.act(dialled, accepted)
				if err := receive(t, ended); !errors.Is(err, c.want) {
					t.Errorf("it ended with %v", err)
				}
			})
		})
	}
}

func TestALoopAnswersAFrameWithAKeepAlive(t *testing.T) {
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		serve(t, accepted, func([]byte, func([]byte)) error { return nil })
		dialled.Send([]byte("frame"))
		if frame, err := dialled.reader.next(MaxFrame); err != nil || len(frame) != 0 {
			t.Errorf("the answer was %q, error %v", frame, err)
		}
	})
}

func TestAPromptKeepsItsFirstFramesAndDialsAgain(t *testing.T) {
	for _, secure := range []bool{false, true} {
		loop, n := startLoop(t), listen(t, secure, admitAll)
		p := NewPrompt(loop, func(ctx context.Context) (*Conn, error) {
			conn, _, err := Dial(ctx, n.Addr().String(), n.dialTLS, Hello{})
			return conn, err
		})
		t.Cleanup(p.Close)
		send := func(frame string) { loop.After(0, func() { p.Queue([]byte(frame)) }) }
		send("first")
		send("second")
		conn := receive(t, n.accepted)
		frames, _ := collect(conn)
		got := []string{receive(t, frames), receive(t, frames)}
		conn.Close()
		frames, _ = collect(receive(t, n.accepted))
		send("third")
		if got = append(got, receive(t, frames)); strings.Join(got, " ") != "first second third" {
			t.Errorf("it sent %q", got)
		}
	}
}

func TestALoopReadsNoFasterThanItsRepliesLeave(t *testing.T) {
	request, reply := make([]byte, stream.ReadStep), make([]byte, 1<<20)
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		count := 4 * MaxBacklog / len(reply)
		requests := count
		giveHeadStart(t, func() {
			for range requests {
				dialled.Send(request)
			}
		})
		ended := serve(t, accepted, func(_ []byte, send func([]byte)) error {
			send(reply)
			return nil
		})
		_ = dialled.Receive(func([]byte) error {
			time.Sleep(5 * time.Millisecond) // a slow reader
			if count--; count == 0 {
				return io.EOF
			}
			return nil
		})
		if err := receive(t, ended); count > 0 {
			t.Errorf("with %d replies to come, it ended: %v", count, err)
		}
	})
}
