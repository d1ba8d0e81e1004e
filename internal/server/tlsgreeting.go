package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net"

	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/transport/link"
)

var (
	errHungUp    = errors.New("the dialer hung up before its turn")
	errDismissed = errors.New("more dialers wait for a handshake than this node has places")
)

// A tlsGreeting is the socket under TLS until the handshake has ended.
//
// Answering a dialer's hello costs as much as several calls, and most HTTP clients dial anew after each late call. So that work
// needs a turn, of which a node has one for each core. A dialer that has hung up is not answered, and a handshake gives up its turn
// before it waits for the network. What follows the answer is cheap, and needs no turn. See journal/handshake-storms.md.
type tlsGreeting struct {
	*link.Socket
	turns             *turns
	hasTurn, answered bool
}

// shakeHands starts TLS on a connection whose first bytes have arrived.
func shakeHands(c *connection, config *tls.Config) (*tls.Conn, error) {
	h := &tlsGreeting{Socket: c.socket, turns: c.port.handshakes}
	resume := c.port.places.excuse(c) // only this once, or a dialer could keep its place by sending a byte at a time
	err := h.awaitTurn()
	resume()
	if err != nil {
		return nil, err
	}
	defer h.endTurn()
	c.Conn = h
	defer func() { c.Conn = c.socket }()
	secured := tls.Server(c.replay, config)
	return secured, secured.Handshake()
}

func (h *tlsGreeting) awaitTurn() error {
	host, _, _ := net.SplitHostPort(h.RemoteAddr().String()) // any that have none share a line
	if !<-h.turns.ask(host) {
		return errDismissed
	}
	if _, hungUp := h.Poll(); hungUp {
		h.turns.decline()
		_, _ = io.Copy(io.Discard, h.Socket) // or closing would reset the connection
		return errHungUp
	}
	h.hasTurn = true
	return nil
}

// endTurn first lets the threads run that wait for this core, so on a busy node handshakes get what calls leave.
func (h *tlsGreeting) endTurn() {
	if h.hasTurn {
		h.hasTurn = false
		thread.Yield()
		h.turns.end()
	}
}

func (h *tlsGreeting) Read(b []byte) (int, error) {
	if h.answered {
		h.endTurn()
		return h.Socket.Read(b)
	}
	if readable, _ := h.Poll(); readable {
		return h.Socket.Read(b)
	}
	h.endTurn() // the hello is coming in parts
	n, err := h.Socket.Read(b)
	if err == nil {
		err = h.awaitTurn()
	}
	if err != nil {
		return 0, err
	}
	return n, nil
}

func (h *tlsGreeting) Write(b []byte) (int, error) {
	h.answered = true
	sent := h.TryWrite(b)
	if sent == len(b) {
		return sent, nil
	}
	h.endTurn()
	n, err := h.Socket.Write(b[sent:])
	return sent + n, err
}
