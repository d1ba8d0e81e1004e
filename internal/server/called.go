package server

import (
	"net"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/transport/link"
)

// Members call a node that has lost its folder. So one that no --join address answers listens for their calls, and asks the
// caller instead. The nodes that it was first told of may all have been replaced since.

// callers notes where the latest member to call this node listens.
type callers struct {
	latest atomic.Pointer[string]
	stop   func()
}

// listenForCallers hangs up on everyone, so that they try again as they would if the port were closed.
func (s *server) listenForCallers() (*callers, error) {
	listener, err := s.listen()
	if err != nil {
		return nil, err
	}
	heard := new(callers)
	note := func(c *connection) {
		_, _ = link.Accept(c.socket, c, c.secure, func(h *link.Hello) (link.Welcome, error) { // it always fails
			if s.isFromNode(c, h, &view{Map: s.Map}) && h.ClusterID != "" && h.Listens != "" {
				heard.latest.Store(&h.Listens)
			}
			_ = c.socket.Close()
			return link.Welcome{}, net.ErrClosed
		})
	}
	serve := protocols{link: note, http2: func(*connection) error { return net.ErrClosed }}
	p := newPort(listener, s.Credentials, newPlaces(descriptorLimit(), s.Memory, s.Credentials != nil), serve, s.quiet)
	_ = p.http.Close() // which never fails
	var running sync.WaitGroup
	running.Go(p.run)
	heard.stop = func() {
		p.close()
		running.Wait()
	}
	return heard, nil
}
