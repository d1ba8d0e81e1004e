package link

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A pause is a client's link to a node that has stopped answering, while its machine acknowledges packets.
type pause struct {
	node     *fakeNode
	accepted *Conn
	changes  chan error
	replies  chan string
	answer   chan bool // for a knock
}

func newPause(t *testing.T, secure bool) (*pause, Config) {
	p := &pause{node: listen(t, secure, admitAll), changes: make(chan error, 1000), replies: make(chan string, 10), answer: make(chan bool, 1)}
	return p, Config{
		Dial: func(ctx context.Context) (*Conn, error) {
			conn, _, err := Dial(ctx, p.node.Addr().String(), p.node.dialTLS, Hello{})
			return conn, err
		},
		Receive: func(frame []byte) error {
			p.replies <- string(frame)
			return nil
		},
		Changed: func(down error) { p.changes <- down },
		Knock: func(ctx context.Context) bool {
			select {
			case answered := <-p.answer:
				return answered
			case <-ctx.Done():
				return false
			}
		},
		OfClient: true,
	}
}

// begin follows the link's Connect.
func (p *pause) begin(t *testing.T) {
	p.accepted = receive(t, p.node.accepted)
	t.Cleanup(p.accepted.Close)
	p.accepted.stopWatching()
	must.Succeed(t, receive(t, p.changes))
}

// dormantLink returns a link that has fallen dormant, after it has sent some frames.
func dormantLink(t *testing.T, secure bool, frames ...[]byte) (*pause, *Link, *Conn) {
	p, config := newPause(t, secure)
	l := New(config)
	t.Cleanup(l.Close)
	l.Connect()
	p.begin(t)
	l.mu.Lock()
	conn := l.conn
	l.mu.Unlock()
	for _, frame := range frames {
		l.Send(frame)
	}
	if down := p.hurry(t, conn); !errors.Is(down, ErrSilent) || l.Connect() {
		t.Fatalf("the owner was told %v", down)
	}
	return p, l, conn
}

// hurry checks a connection by hand whenever its packets have been acknowledged, and returns the link's next change.
func (p *pause) hurry(t *testing.T, conn *Conn) error {
	for deadline := time.Now().Add(patience); len(p.changes) == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if conn.socket.direct.acknowledged(0) {
			conn.check()
		}
	}
	return receive(t, p.changes)
}

func TestAClientKeepsItsConnectionThroughAPauseOfAnyLength(t *testing.T) {
	for name, frames := range map[string][][]byte{"quiet": nil, "in use": {[]byte("call")}, "backed up": {make([]byte, MaxFrame)}} {
		t.Run(name, func(t *testing.T) {
			p, l, conn := dormantLink(t, true, frames...)
			for checks := 0; checks < 20*silentChecks && len(p.changes) == 0; {
				if conn.socket.direct.acknowledged(0) {
					conn.check()
					checks++
				}
			}
			collect(p.accepted)
			for !p.accepted.owing.Load() { // so a real node would answer at its first check
				time.Sleep(time.Millisecond)
			}
			p.accepted.Send([]byte("reply"))
			receive(t, p.replies)
			must.Succeed(t, p.hurry(t, conn))
			if !l.Connect() || len(p.node.accepted) > 0 {
				t.Error("the link didn't go on with its first connection")
			}
		})
	}
}

func TestALinkOnALoopKeepsItsConnectionThroughAPause(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	p, config := newPause(t, true)
	loop := startLoop(t)
	l := NewOnLoop(loop, config)
	t.Cleanup(l.Close)
	l.Connect()
	p.begin(t)
	loop.After(0, func() { l.Queue([]byte("call")) })
	if down := receive(t, p.changes); !errors.Is(down, ErrSilent) {
		t.Fatalf("the owner was told %v", down)
	}
	p.accepted.Send([]byte("reply"))
	receive(t, p.replies)
	must.Succeed(t, receive(t, p.changes))
	if len(p.node.accepted) > 0 {
		t.Error("the link dialled again")
	}
}

// That is a dead node behind a proxy, which acknowledges for it.
func TestADormantConnectionIsLeftOnceAnotherProcessAnswers(t *testing.T) {
	p, l, _ := dormantLink(t, false, []byte("call"))
	p.answer <- false
	p.answer <- true
	for down := ErrSilent; down != nil; {
		down = receive(t, p.changes)
	}
	l.Send([]byte("next"))
	expectFrame(t, p.node, "next")
}

func TestADormantConnectionIsLeftOnceItsPacketsAreLost(t *testing.T) {
	p, _, conn := dormantLink(t, false)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must.Succeed(t, conn.socket.direct.raw.Control(func(fd uintptr) {
		must.Succeed(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	for range quietChecks + 1 { // until a keep-alive has left
		conn.check()
	}
	receive(t, p.node.accepted).Close()
}

func TestOnlyAProcessThatRunsAnswersAKnock(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), checkEvery)
	defer cancel()
	if Knock(ctx, []string{paused.Addr().String()}) {
		t.Error("a process that accepts nothing has answered")
	}
	running, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	defer running.Close()
	go func() {
		for conn, err := running.Accept(); err == nil; conn, err = running.Accept() {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	if !Knock(t.Context(), []string{paused.Addr().String(), running.Addr().String()}) {
		t.Error("the process at the second address wasn't heard")
	}
}
