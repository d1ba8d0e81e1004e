package proxy

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"example.com/velocity/internal/transport/link"
)

const target = 1

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connect returns both ends of a link from sender to the target node.
func connect(t *testing.T, n *Network, sender uint16) (near, far net.Conn) {
	front, back := listen(t), listen(t)
	n.Serve(front, target, back.Addr().String())
	near, err := net.Dial("tcp", front.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	preamble := string(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16([]byte(link.Magic), 8), sender))
	send(t, near, preamble)
	if far, err = back.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	expect(t, far, preamble)
	return near, far
}

func send(t *testing.T, conn net.Conn, text string) {
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut connection read: %v", err)
	}
	_ = conn.SetReadDeadline(time.Time{})
}

func TestCutHoldsOneDirectionOfOnePair(t *testing.T) {
	n := New(nil)
	defer n.Close()
	near, far := connect(t, n, 2)
	otherNear, otherFar := connect(t, n, 3)

	n.Cut([]int{2}, []int{target})
	send(t, near, "held")
	send(t, far, "reply")
	send(t, otherNear, "other")
	expect(t, near, "reply")
	expect(t, otherFar, "other")
	expectSilence(t, far)

	n.Heal(true)
	expect(t, far, "held")
}

func TestCutHoldsRepliesAndHangUps(t *testing.T) {
	n := New(nil)
	defer n.Close()
	near, far := connect(t, n, 2)

	n.Cut([]int{target}, []int{2})
	far.Close()
	expectSilence(t, near)

	n.Heal(false)
	if rest, err := io.ReadAll(near); len(rest) > 0 || err != nil {
		t.Fatalf("read %q, %v; want the end of the connection", rest, err)
	}
}
