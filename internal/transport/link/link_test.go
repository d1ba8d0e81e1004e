package link

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// newLink returns a link to n whose dials first pass through gate, and the changes of its state.
func newLink(t *testing.T, n *fakeNode, idleAfter time.Duration, gate func(context.Context) error) (*Link, chan error) {
	changes := make(chan error, 10_000)
	l := New(Config{
		Dial: func(ctx context.Context) (*Conn, error) {
			if err := gate(ctx); err != nil {
				return nil, err
			}
			conn, _, err := Dial(ctx, n.Addr().String(), nil, Hello{})
			return conn, err
		},
		Receive:   func([]byte) error { return nil },
		Changed:   func(down error) { changes <- down },
		IdleAfter: idleAfter,
	})
	t.Cleanup(l.Close)
	return l, changes
}

func open(context.Context) error { return nil }

func expectFrame(t *testing.T, n *fakeNode, want string) (*Conn, chan error) {
	t.Helper()
	conn := receive(t, n.accepted)
	frames, ended := collect(conn)
	if got := receive(t, frames); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
	return conn, ended
}

func TestALinkDialsAtItsFirstFrameAndAgainAfterAnOutage(t *testing.T) {
	n, refused := listen(t, false, admitAll), errors.New("down")
	var down atomic.Bool
	l, changes := newLink(t, n, 0, func(context.Context) error {
		if down.Load() {
			return refused
		}
		return nil
	})
	l.Send([]byte("first"))
	conn, _ := expectFrame(t, n, "first")
	must.Succeed(t, receive(t, changes))

	down.Store(true)
	conn.Close()
	if lost, failed := receive(t, changes), receive(t, changes); lost == nil || !errors.Is(failed, refused) {
		t.Fatalf("the link reported %v and then %v", lost, failed)
	}
	down.Store(false)
	for err := refused; err != nil; {
		err = receive(t, changes)
	}
	l.Queue([]byte("second"))
	l.Flush()
	expectFrame(t, n, "second")
}

func TestADialThatHangsIsOvertaken(t *testing.T) {
	n := listen(t, false, admitAll)
	var dials atomic.Int32
	l, _ := newLink(t, n, 0, func(ctx context.Context) error {
		if dials.Add(1) == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	l.Send([]byte("kept meanwhile"))
	expectFrame(t, n, "kept meanwhile")
}

func TestAnIdleLinkClosesQuietlyAndComesBack(t *testing.T) {
	n := listen(t, false, admitAll)
	l, changes := newLink(t, n, 20*time.Millisecond, open)
	for _, frame := range []string{"first", "second"} {
		l.Send([]byte(frame))
		if _, ended := expectFrame(t, n, frame); !errors.Is(receive(t, ended), io.EOF) {
			t.Fatal("the connection wasn't closed in good order")
		}
		must.Succeed(t, receive(t, changes))
	}
}
