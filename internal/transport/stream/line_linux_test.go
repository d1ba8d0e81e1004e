package stream

import (
	"net"
	"slices"
	"testing"

	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
)

func TestALineLetsLaterWorkPassItsWritesAndLosesNone(t *testing.T) {
	const count = 40
	fronts, listener := must.Get(realhost.StartFronts()), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer fronts.Close()
	defer listener.Close()
	thread, begun := fronts.Next(), make(chan *Stream)
	line := NewLine(thread)
	var streams []*Stream
	var callers []net.Conn
	for range count {
		caller, socket := must.Get(net.Dial("tcp", listener.Addr().String())), NewSocket(must.Get(listener.Accept()))
		defer caller.Close()
		defer socket.Close()
		socket.WaitIn(line)
		must.Succeed(t, socket.Serve(thread, socket, nil, func(s *Stream) Handler {
			begun <- s
			return &rig{stream: s, ended: make(chan error, 1)}
		}))
		streams, callers = append(streams, <-begun), append(callers, caller)
	}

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
