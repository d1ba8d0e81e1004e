package link

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
)

// checkByHand makes so many checks of a connection that is being read, and returns why it was closed, if it was.
func checkByHand(c *Conn, checks int) error {
	c.reads.Store(1)
	for range checks {
		c.check()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

func TestAnEndThatIsSlowToAnswerKeepsItsConnection(t *testing.T) {
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		accepted.stopWatching() // it sends no keep-alive, as if it got no CPU time
		dialled.Send([]byte("frame"))
		for !dialled.socket.direct.acknowledged(0) {
			must.Succeed(t, checkByHand(dialled, 0))
		}
		must.Succeed(t, checkByHand(dialled, lostChecks+2))
	})
}

func TestAConnectionWhosePacketsAreLostIsGivenUpSooner(t *testing.T) {
	bareAndSecure(t, func(t *testing.T, dialled, _ *Conn) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		must.Succeed(t, dialled.socket.direct.raw.Control(func(fd uintptr) {
			must.Succeed(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		}))
		_, ended := collect(dialled)
		for len(ended) == 0 { // a keep-alive from before may pass for the answer to the first
			dialled.Send([]byte("frame"))
			time.Sleep(checkEvery)
		}
		err := receive(t, ended)
		dialled.mu.Lock()
		defer dialled.mu.Unlock()
		if !errors.Is(err, ErrSilent) || dialled.watch.lost != lostChecks {
			t.Errorf("it ended with %v, after %+v", err, dialled.watch)
		}
	})
}
