package server

import (
	"io"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// An incoming is a link that was admitted.
type incoming struct {
	server *server
	hello  *link.Hello
}

// check ends a link that was admitted before this node learned its cluster's id, if the dialer's is another.
func (in incoming) check() error {
	if !in.server.view.Load().MayBe(in.hello.ClusterID) {
		return cluster.ErrAnother
	}
	return nil
}

// receiveBulk reads and decodes a peer's ordinary link off the loop, and gets no more than about mostAhead ahead of it.
func (in incoming) receiveBulk(conn *link.Conn, take func(from cluster.NodeID, frame []byte)) error {
	const mostAhead = 256 << 10
	ahead := 0
	return conn.Receive(func(frame []byte) error {
		if err := in.check(); err != nil {
			return err
		}
		if !in.server.noteWord(in.hello) { // it learns of its removal by dialling again
			return link.ErrRemoved
		}
		if ahead += len(frame); ahead > mostAhead {
			ahead = host.Await(in.server.loop, func() int { return len(frame) })
		}
		take(in.hello.From, frame)
		return nil
	})
}

// receiveLaterMap takes only maps from a link, and ends it once this node has the dialer's. The next one is an ordinary link.
func (in incoming) receiveLaterMap(conn *link.Conn) error {
	return conn.Receive(func(frame []byte) error {
		if in.server.view.Load().Version >= in.hello.MapVersion {
			return io.EOF
		}
		in.server.node.ReceiveMaps(frame)
		return in.check()
	})
}

// A promptPeer passes a peer's small frames to the node.
type promptPeer struct{ incoming }

func (p promptPeer) Handle(frame []byte) error {
	if err := p.check(); err != nil {
		return err
	}
	p.server.node.ReceivePrompt(p.hello.From, frame)
	return nil
}

func (promptPeer) End() {}

// A coordinator passes requests to the node, for as long as the caller keeps the role that it came with.
type coordinator struct {
	incoming
	*node.Session
	role      func() security.Role
	granted   security.Role
	checkedAt time.Time
}

func (in incoming) coordinator(role func() security.Role) link.Begin {
	c := &coordinator{incoming: in, role: role, granted: role(), checkedAt: time.Now()}
	return func(send func([]byte)) link.Handler {
		c.Session = in.server.node.NewSession(send, c.granted.Includes(security.Record))
		return c
	}
}

func (c *coordinator) Handle(frame []byte) error {
	if err := c.check(); err != nil {
		return err
	}
	if c.server.Credentials != nil && time.Since(c.checkedAt) > reloadEvery {
		c.checkedAt = time.Now()
		if c.role() != c.granted { // the caller learns a new role by dialling again
			return errUnauthenticated
		}
	}
	return c.Session.Handle(frame)
}
