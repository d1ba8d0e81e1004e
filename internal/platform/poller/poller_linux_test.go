package poller_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/poller"
	"example.com/velocity/internal/testing/must"
)

// A pair is a socket, and the other end of its connection.
type pair struct {
	*poller.Socket
	other   net.Conn
	poller  *poller.Poller
	arrived chan struct{}
}

func newPair(t *testing.T) *pair {
	p, err := poller.New(poller.Config{Gap: time.Millisecond})
	must.Succeed(t, err)
	t.Cleanup(p.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	defer listener.Close()
	other, err := net.Dial("tcp", listener.Addr().String())
	must.Succeed(t, err)
	own, err := listener.Accept()
	must.Succeed(t, err)
	socket := poller.NewSocket(own, own.(syscall.Conn))
	t.Cleanup(func() { _, _ = socket.Close(), other.Close() })
	return &pair{socket, other, p, make(chan struct{}, 100)}
}

func (p *pair) watch(t *testing.T) {
	must.Succeed(t, p.Watch(p.poller, func() { p.arrived <- struct{}{} }))
}

func (p *pair) receive(t *testing.T, text string) {
	_, err := io.WriteString(p.other, text)
	must.Succeed(t, err)
}

func TestBytesKeepTheirOrderInAndOutOfAWatch(t *testing.T) {
	p := newPair(t)
	for range 2 {
		p.receive(t, "early")
		p.watch(t)
		<-p.arrived
		if got, err := io.ReadAll(p); string(got) != "early" || !errors.Is(err, poller.ErrDrained) {
			t.Fatalf("read %q, %v", got, err)
		}
		must.Succeed(t, p.Release(time.Time{}))
		p.receive(t, "late")
		if got, err := io.ReadAll(io.LimitReader(p, 4)); string(got) != "late" {
			t.Fatalf("read %q, %v", got, err)
		}
	}
}

func TestAnEndThatComesWithTheLastBytesIsRead(t *testing.T) {
	p := newPair(t)
	p.receive(t, "last")
	must.Succeed(t, p.other.Close())
	p.watch(t)
	var got []byte
	for err := poller.ErrDrained; err != nil; {
		<-p.arrived
		var more []byte
		more, err = io.ReadAll(p)
		got = append(got, more...)
	}
	if string(got) != "last" {
		t.Errorf("read %q", got)
	}
}

func TestReleaseSendsWhatTheKernelRefused(t *testing.T) {
	p := newPair(t)
	p.watch(t)
	var sent []byte
	for b, more := byte(0), 2; more > 0; b++ {
		piece := bytes.Repeat([]byte{b}, 100_000)
		_, err := p.Write(piece)
		must.Succeed(t, err)
		if sent = append(sent, piece...); p.Behind() {
			more--
		}
	}
	go func() { _, _ = p.Release(time.Time{}), p.Close() }()
	if got, err := io.ReadAll(p.other); !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, %v", len(got), len(sent), err)
	}
}

func TestAClosedSocketRefusesEverything(t *testing.T) {
	p := newPair(t)
	p.watch(t)
	must.Succeed(t, p.Close())
	_, read := p.Read(make([]byte, 1))
	_, written := p.Write([]byte("x"))
	for _, err := range []error{read, written, p.Release(time.Time{}), p.Close()} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}
