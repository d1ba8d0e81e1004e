package stream

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

// A rig is a served connection whose handler takes one line at a time, and its other end.
type rig struct {
	far, text net.Conn
	thread    host.Rounds
	stream    *Stream
	take      func(line string)
	ended     chan error
}

func (r *rig) Receive(input []byte) (used int, _ error) {
	for line := range bytes.Lines(input) {
		if !r.stream.receiving() || !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		r.take(string(line))
		used += len(line)
	}
	return used, nil
}

func (r *rig) End(err error) { r.ended <- err }

func (r *rig) say(t *testing.T, text string) {
	_, err := io.WriteString(r.far, text)
	must.Succeed(t, err)
}

func expect(t *testing.T, from io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if n, err := io.ReadFull(from, got); string(got) != want {
		t.Fatalf("read %d bytes, %.40q, and then %v; want %d, %.40q", n, got, err, len(want), want)
	}
}

func secure(t *testing.T, near, far net.Conn) (server, client net.Conn) {
	dir := t.TempDir()
	must.Succeed(t, security.Issue(dir, security.Order{Nodes: map[string][]string{"n1": nil}, Lifetime: time.Hour}))
	config := must.Get(security.CallerTLS(filepath.Join(dir, security.AuthorityFile)))
	config.ServerName = "127.0.0.1"
	accepting, dialling := tls.Server(near, must.Get(security.Load(dir, "n1")).ServerTLS()), tls.Client(far, config)
	go func() { _ = dialling.Handshake() }() // the other end fails too
	must.Succeed(t, accepting.Handshake())
	return accepting, dialling
}

func bareAndSecure(t *testing.T, take func(r *rig, line string), test func(*testing.T, *rig)) {
	for _, name := range []string{"bare", "TLS"} {
		t.Run(name, func(t *testing.T) {
			fronts, listener := must.Get(realhost.StartFronts()), must.Get(net.Listen("tcp", "127.0.0.1:0"))
			defer fronts.Close()
			defer listener.Close()
			r := &rig{far: must.Get(net.Dial("tcp", listener.Addr().String())), thread: fronts.Next(), ended: make(chan error, 1)}
			defer r.far.Close()
			must.Succeed(t, r.far.SetDeadline(time.Now().Add(time.Minute)))
			socket := NewSocket(must.Get(listener.Accept()))
			defer socket.Close()
			r.text, r.take = socket, func(line string) { take(r, line) }
			if name == "TLS" {
				r.text, r.far = secure(t, socket, r.far)
			}
			must.Succeed(t, socket.Serve(r.thread, r.text, []byte("un"), func(s *Stream) Handler {
				r.stream = s
				return r
			}))
			test(t, r)
		})
	}
}

func TestAPausedStreamHoldsBackItsInput(t *testing.T) {
	bareAndSecure(t, func(r *rig, line string) {
		r.stream.Write([]byte(line))
		r.stream.Pause()
	}, func(t *testing.T, r *rig) {
		r.say(t, "read\nsecond\n")
		expect(t, r.far, "unread\n")
		r.say(t, "third\n")
		for _, want := range []string{"second\n", "third\n"} {
			r.thread.After(0, func() {
				r.stream.Write([]byte("resumed "))
				r.stream.Resume()
			})
			expect(t, r.far, "resumed "+want)
		}
	})
}

func TestAPauseLosesNoRecordThatTLSHasTakenAlready(t *testing.T) {
	bareAndSecure(t, func(r *rig, line string) {
		r.stream.Write([]byte(line))
		r.stream.Pause()
		r.stream.WhenSent(r.stream.Resume)
	}, func(t *testing.T, r *rig) {
		r.say(t, "read\n")
		expect(t, r.far, "unread\n")
		for count := 1; count <= 4; count++ {
			held, said := make(chan struct{}), make(chan struct{})
			r.thread.After(0, func() { // so that one read of the socket takes all the records
				close(held)
				<-said
			})
			<-held
			for range count {
				r.say(t, "again\n")
			}
			close(said)
			expect(t, r.far, strings.Repeat("again\n", count))
		}
	})
}

// long is more than the kernel takes at once.
var long = strings.Repeat("0123456", 2<<20)

func TestFinishSendsEverythingFirst(t *testing.T) {
	bareAndSecure(t, func(r *rig, _ string) {
		r.stream.Write([]byte(long))
		r.stream.Finish()
	}, func(t *testing.T, r *rig) {
		r.say(t, "\n")
		expect(t, r.far, long)
		if err := <-r.ended; !errors.Is(err, net.ErrClosed) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestWhenSentWaitsForTheReader(t *testing.T) {
	bareAndSecure(t, func(r *rig, _ string) {
		r.stream.Write([]byte(long))
		r.stream.WhenSent(func() { r.stream.Write(fmt.Append(nil, r.stream.Unsent(), " unsent")) })
	}, func(t *testing.T, r *rig) {
		r.say(t, "\n")
		expect(t, r.far, long+"0 unsent")
	})
}

func TestAReleasedSocketIsOrdinaryAgain(t *testing.T) {
	bareAndSecure(t, func(r *rig, _ string) {
		r.stream.Write([]byte(long))
		r.stream.Release(func(unread []byte, err error) {
			if err == nil {
				_, _ = io.Copy(r.text, io.MultiReader(bytes.NewReader(unread), r.text)) // until the test closes it
			}
		})
	}, func(t *testing.T, r *rig) {
		r.say(t, "\nleft over")
		expect(t, r.far, long+"left over")
		r.say(t, "later")
		expect(t, r.far, "later")
	})
}

func TestABacklogKeepsOrderInBoundedChunks(t *testing.T) {
	var b Backlog
	var got []byte
	for rest, size := long, 1; len(rest) > 0 || b.Len() > 0; size = (size*7 + 1) % (3 * chunkBytes) {
		piece := rest[:min(size, len(rest))]
		b.Add([]byte(piece))
		chunk := b.Take()
		if len(chunk) > chunkBytes {
			t.Fatalf("a chunk has %d bytes", len(chunk))
		}
		rest, got = rest[len(piece):], append(got, chunk...)
		b.Recycle(chunk)
	}
	if string(got) != long {
		t.Error("the bytes changed")
	}
}

func TestTheKeysOfTLSAreWhereFootprintsLookForThem(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	server, _ := secure(t, near, far)
	if found := new(Footprints).AddTLS(server.(*tls.Conn)); !found {
		t.Error("this version of Go keeps them elsewhere")
	}
}
