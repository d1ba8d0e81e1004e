package stream

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
)

// A lineRig is streams that wait in one line, and their other ends. No thread helps that line unless the test does.
type lineRig struct {
	thread  host.Rounds
	line    *Line
	streams []*Stream
	callers []net.Conn
}

func newLineRig(t *testing.T, count int, wrap func(near, far net.Conn) (_, _ net.Conn)) *lineRig {
	fronts, listener := must.Get(realhost.StartFronts()), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(fronts.Close)
	defer listener.Close()
	r, begun := &lineRig{thread: fronts.Next()}, make(chan *Stream)
	r.line = NewLine(r.thread)
	r.line.Close()
	for range count {
		far, socket := must.Get(net.Dial("tcp", listener.Addr().String())), NewSocket(must.Get(listener.Accept()))
		t.Cleanup(func() { _, _ = far.Close(), socket.Close() })
		must.Succeed(t, far.SetDeadline(time.Now().Add(time.Minute)))
		text, caller := wrap(socket, far)
		socket.WaitIn(r.line)
		must.Succeed(t, socket.Serve(r.thread, text, nil, func(s *Stream) Handler {
			begun <- s
			return &rig{stream: s, ended: make(chan error, 1), take: func(line string) { s.Write([]byte(line)) }}
		}))
		r.streams, r.callers = append(r.streams, <-begun), append(r.callers, caller)
	}
	return r
}

func TestALineLetsLaterWorkPassItsWritesAndLosesNone(t *testing.T) {
	const count = 40
	r := newLineRig(t, count, func(near, far net.Conn) (_, _ net.Conn) { return near, far })
	thread, streams, callers := r.thread, r.streams, r.callers

	sent := make(chan int, count)
	reply := func(i int) {
		streams[i].Write([]byte("reply"))
		streams[i].WhenSent(func() { sent <- i })
	}
	thread.After(0, func() {
		streams[0].Hurry()
		for i := 1; i < count; i++ {
			reply(i)
		}
		thread.After(0, func() { // in the next round
			reply(0)
			streams[0].Hurry()
		})
	})
	var order []int
	for _, caller := range callers {
		expect(t, caller, "reply")
		order = append(order, <-sent)
	}
	if hurried := slices.Index(order, 0); hurried > count/2 || !slices.IsSorted(slices.Concat(order[:hurried], order[hurried+1:])) {
		t.Errorf("the replies left in the order %v", order)
	}
}

// A slowWriter stops in the write of one text, until it is told to go on.
type slowWriter struct {
	net.Conn
	text          string
	stopped, goOn chan struct{}
}

func (w slowWriter) Write(b []byte) (int, error) {
	if string(b) == w.text {
		close(w.stopped)
		<-w.goOn
	}
	return w.Conn.Write(b)
}

func TestAStoppedHelperHoldsUpOnlyTheStreamThatItWrites(t *testing.T) {
	stopped, goOn := make(chan struct{}), make(chan struct{})
	r := newLineRig(t, 2, func(near, far net.Conn) (_, _ net.Conn) { return slowWriter{near, "first ", stopped, goOn}, far })
	slow, other := r.streams[0], r.streams[1]
	r.thread.After(0, func() {
		slow.Write([]byte("first "))
		other.WhenSent(func() { // the first is on the shelf now
			go r.line.shelf.Step()
			<-stopped
			slow.Write([]byte("second"))
			slow.Finish()
			other.Write([]byte("passes"))
		})
	})
	expect(t, r.callers[1], "passes")
	close(goOn)
	got, err := io.ReadAll(r.callers[0])
	if string(got) != "first second" || err != nil {
		t.Errorf("read %q, and then %v", got, err)
	}
}

func TestHelpersKeepEachStreamsOrderUnderTLS(t *testing.T) {
	r := newLineRig(t, 8, func(near, far net.Conn) (_, _ net.Conn) { return secure(t, near, far) })
	var callers, helpers sync.WaitGroup
	var helped atomic.Int64
	enough := func() bool { return helped.Load() >= 100 || t.Failed() }
	for range 2 {
		helpers.Go(func() {
			for ; !enough(); runtime.Gosched() {
				if r.line.shelf.Step() {
					helped.Add(1)
				}
			}
		})
	}
	for _, caller := range r.callers {
		callers.Go(func() {
			for i := 0; !enough(); i += 2 {
				var first, second int
				_, _ = fmt.Fprintln(caller, i) // the read fails too
				_, _ = fmt.Fprintln(caller, i+1)
				_, err := fmt.Fscan(caller, &first, &second)
				if first != i || second != i+1 {
					t.Errorf("from %d on came %d and %d, and then %v", i, first, second, err)
				}
			}
		})
	}
	callers.Wait()
	helpers.Wait()
}
