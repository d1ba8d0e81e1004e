package server

import (
	"container/list"
	"crypto/tls"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"

	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/transport/link"
)

// The variants are for one measurement, and go in the next commit.
func trial(name string) bool { return strings.Contains(os.Getenv("TRIAL"), name) }

var tFIFO, tLIFO, tNoCheck, tStart, tEnd, tGosched = trial("fifo"), trial("lifo"), trial("nocheck"), trial("start"), trial("end"), trial("gosched")

type handshakes struct {
	config func() *tls.Config

	mu      sync.Mutex
	free    int
	waiting list.List // of *handshake, oldest first
	newest  bool
}

type handshake struct {
	*link.Socket
	all               *handshakes
	called            chan struct{}
	hasTurn, answered bool
}

func newHandshakes(turns int, config func() *tls.Config) *handshakes {
	if trial("nolimit") {
		turns = 1 << 30
	}
	if trial("half") {
		turns = max(turns/2, 1)
	}
	return &handshakes{free: turns, config: config}
}

func (hs *handshakes) shake(c *connection) (*tls.Conn, error) {
	h := &handshake{Socket: c.socket, all: hs, called: make(chan struct{}, 1)}
	if err := h.awaitTurn(); err != nil {
		return nil, err
	}
	defer func(plain net.Conn) { h.endTurn(); c.replay.Conn = plain }(c.replay.Conn)
	c.replay.Conn = h
	secured := tls.Server(c.replay, hs.config())
	return secured, secured.Handshake()
}

func (h *handshake) awaitTurn() error {
	hs := h.all
	hs.mu.Lock()
	if hs.free > 0 {
		hs.free--
		h.called <- struct{}{}
	} else {
		hs.waiting.PushBack(h)
	}
	hs.mu.Unlock()
	<-h.called
	if _, hungUp := h.Poll(); hungUp && !tNoCheck {
		hs.pass(false)
		return io.EOF
	}
	h.hasTurn = true
	if tGosched {
		runtime.Gosched()
	}
	if tStart {
		thread.Yield()
	}
	return nil
}

func (h *handshake) Read(b []byte) (int, error) {
	if h.answered {
		h.endTurn()
		return h.Socket.Read(b)
	}
	if readable, _ := h.Poll(); readable {
		return h.Socket.Read(b)
	}
	h.endTurn()
	n, err := h.Socket.Read(b)
	if err == nil {
		err = h.awaitTurn()
	}
	return n, err
}

func (h *handshake) Write(b []byte) (int, error) {
	h.answered = true
	if !tEnd {
		h.endTurn()
	}
	return h.Socket.Write(b)
}

func (h *handshake) endTurn() {
	if h.hasTurn {
		h.hasTurn = false
		if tEnd {
			thread.Yield()
		}
		h.all.pass(true)
	}
}

func (hs *handshakes) pass(used bool) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if used {
		hs.newest = (!hs.newest || tLIFO) && !tFIFO
	}
	next := hs.waiting.Front()
	if hs.newest {
		next = hs.waiting.Back()
	}
	if next == nil {
		hs.free++
		return
	}
	hs.waiting.Remove(next).(*handshake).called <- struct{}{}
}
