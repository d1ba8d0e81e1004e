package poller_test

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/load/poller"
)

// A pair is a socket, and the other end of its connection.
type pair struct {
	*poller.Socket
	other   net.Conn
	poller  *poller.Poller
	arrived chan struct{}
}

func newPair(t *testing.T) *pair {
	p, err := poller.New()
	must.Succeed(t, err)
	p.Start(time.Millisecond)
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

func TestBytesThatCameBeforeTheWatchAreRead(t *testing.T) {
	p := newPair(t)
	p.receive(t, "early")
	p.watch(t)
	<-p.arrived
	if got, err := io.ReadAll(p); string(got) != "early" || !errors.Is(err, poller.ErrDrained) {
		t.Fatalf("read %q, %v", got, err)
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

func TestWritingAFullSocketFails(t *testing.T) {
	p := newPair(t)
	p.watch(t)
	var err error
	for piece := make([]byte, 100_000); err == nil; {
		_, err = p.Write(piece)
	}
	if !errors.Is(err, poller.ErrFull) {
		t.Errorf("got %v", err)
	}
}

func TestAClosedSocketRefusesEverything(t *testing.T) {
	p := newPair(t)
	p.watch(t)
	must.Succeed(t, p.Close())
	_, read := p.Read(make([]byte, 1))
	_, written := p.Write([]byte("x"))
	for _, err := range []error{read, written, p.Close()} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}
