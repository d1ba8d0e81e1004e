package server

import (
	"errors"
	"io"
	"time"

	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
	"example.com/velocity/internal/transport/wire"
)

// An incoming is a link that was admitted.
type incoming struct {
	server *server
	hello  *link.Hello
	// The hello was last checked against these.
	checked  *view
	forksMet uint64
}

func (s *server) newIncoming(h *link.Hello) incoming {
	return incoming{server: s, hello: h, checked: s.view.Load(), forksMet: s.node.ForksMet()}
}

// errGreetAgain ends a link whose hello is too old to say which side of a fork its dialer is on.
var errGreetAgain = errors.New("the dialer may have another history of the cluster")

// check ends a link that the node might no longer admit, since it has learned its cluster's id or version, or of a fork.
func (in *incoming) check() error {
	v := in.server.view.Load()
	switch {
	case in.server.node.ForksMet() != in.forksMet:
		return errGreetAgain
	case v == in.checked:
		return nil
	case !v.MayBe(in.hello.ClusterID):
		return cluster.ErrAnother
	case in.hello.Peer && in.server.Credentials != nil && v.isRevoked(in.hello.Name):
		return link.ErrRemoved
	case in.hello.Peer && v.forksFrom(in.hello):
		return errGreetAgain
	}
	if err := in.hello.CheckRelease(v.Map); err != nil {
		return err
	}
	in.checked = v
	return nil
}

// receiveBulk reads and decodes a peer's ordinary link off the loop, and gets no more than about mostAhead ahead of it.
func (in *incoming) receiveBulk(conn *link.Conn, take func(from cluster.NodeID, frame []byte)) error {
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
func (in *incoming) receiveLaterMap(conn *link.Conn) error {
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

func (p *promptPeer) Handle(frame []byte) error {
	if err := p.check(); err != nil {
		return err
	}
	p.server.node.ReceivePrompt(p.hello.From, frame)
	return nil
}

func (*promptPeer) End() {}

// serveCaller gives a relay's link to a front thread, and a coordinator's to the loop. The caller is as its welcome said.
func (in *incoming) serveCaller(conn *link.Conn, c *connection, caller security.Caller) error {
	identify := func() security.Caller { return in.server.identify(c, in.hello.Token) }
	s, guard := in.server, &roleGuard{incoming: *in, identify: identify, granted: caller}
	if s.Credentials != nil {
		ended := make(chan struct{})
		defer close(ended)
		go guard.closeOnNewRole(conn, ended)
	}
	unpacks := in.hello.Speaks >= version.Fourth
	thread, begin := host.Rounds(s.loop), s.coordinatorSession(unpacks)
	switch {
	case in.hello.Relay:
		conn.Limit(relay.MaxRequest)
		thread, begin = s.frontOf(c), s.relaySession(c, guard.granted, unpacks)
	case !guard.granted.Role.Includes(security.Client): // it came only for the map
		conn.Close()
		return nil
	default:
		c.socket.WaitIn(s.loopLine)
	}
	return conn.ServeOn(thread, func(send func([]byte)) link.Handler {
		guard.Handler = begin(send)
		c.socket.Stream().Footprints.Reading.Add(guard.Handler)
		return guard
	})
}

// coordinatorSession passes a coordinator's frames to the node.
func (s *server) coordinatorSession(unpacks bool) link.Begin {
	return func(send func([]byte)) link.Handler {
		session := s.node.NewSession(send)
		session.Unpacks = unpacks
		return session
	}
}

func (s *server) relaySession(c *connection, who security.Caller, unpacks bool) link.Begin {
	caller := relay.Caller{
		MayWrite: who.Role.Includes(security.Record), MayHash: who.Role.Includes(security.Client),
		Submit: s.pool.Load().ShareOf(who.Name).Submit, Memory: s.buffers.For(who.Name), Hurry: c.socket.Hurry, Refusal: s.refusalOfRelays,
		Waited: c.socket.Waited, Load: s.pool.Load().Load, Unpacks: unpacks,
		Report: s.metrics.ObserveClient,
	}
	return func(send func([]byte)) link.Handler { return s.desks[c.front].NewSession(caller, send) }
}

// refusalOfRelays sends calls elsewhere well before a stopping node closes its coordinators, which would flag them.
func (s *server) refusalOfRelays() wire.Refusal {
	switch {
	case s.clockWrong.Load():
		return wire.ClockSkew
	case s.stopping.Err() != nil:
		return wire.NotServing
	}
	return wire.NotRefused
}

// openDesks gives each front thread a desk for relayed calls.
func (s *server) openDesks() {
	s.desks = map[host.Rounds]*relay.Desk{}
	for _, thread := range s.fronts.All() {
		s.desks[thread] = relay.NewDesk(thread, s.pool.Load().Hasher(), func() *cluster.Map { return s.view.Load().logged })
	}
}

// A roleGuard passes requests on for as long as the caller keeps the role that it came with.
type roleGuard struct {
	incoming
	link.Handler
	identify func() security.Caller
	granted  security.Caller
	// The link was last checked against these.
	view   *view
	tokens security.Edition
}

// idleRoleCheckEvery is how long a caller may go by the role that an unused link told it.
const idleRoleCheckEvery = 5 * time.Second

// closeOnNewRole is for a link without frames, whose welcome may be the last that its caller has had.
func (g *roleGuard) closeOnNewRole(conn *link.Conn, ended <-chan struct{}) {
	for tick := time.Tick(idleRoleCheckEvery); g.identify() == g.granted; {
		select {
		case <-tick:
		case <-ended:
			return
		}
	}
	conn.Close()
}

func (g *roleGuard) Handle(frame []byte) error {
	if err := g.check(); err != nil {
		return err
	}
	if v, tokens := g.checked, g.server.Credentials.Edition(); v != g.view || tokens != g.tokens {
		if g.identify() != g.granted { // the caller learns a new role by dialling again
			return errUnauthenticated
		}
		g.view, g.tokens = v, tokens
	}
	return g.Handler.Handle(frame)
}
