package node

import (
	"bytes"

	"example.com/velocity/internal/replica/legacy"
	"example.com/velocity/internal/request/wire"
)

// A Session serves one coordinator's connection. This is the request path: the loop appends the
// frame's events to the write-ahead log and calls each replica meanwhile, and the reply leaves once both are done.
type Session struct {
	node     *Node
	send     func(frame []byte)
	mayWrite bool
	ended    bool

	receipts *legacy.Receipts
	mapSent  uint64
}

// NewSession starts a session. send is called on the loop, must copy the frame, and must not block.
func (n *Node) NewSession(send func(frame []byte), mayWrite bool) *Session {
	s := &Session{node: n, mayWrite: mayWrite, receipts: new(legacy.Receipts)}
	s.send = func(frame []byte) { // jobs reply too
		frame = bytes.Clone(frame)
		n.config.Host.After(0, func() {
			if !s.ended {
				send(frame)
			}
		})
	}
	return s
}

// End says that the connection has closed. Nothing is sent after it, and Handle isn't called again.
func (s *Session) End() { s.ended = true }

// Handle serves a frame, and has finished with it on return. After an error the connection must be closed.
func (s *Session) Handle(frame []byte) error {
	t, _ := tours.Get().(*tour)
	defer tours.Put(t)
	if err := t.request.Decode(bytes.Clone(frame)); err != nil {
		return err
	}
	for _, number := range t.request.Confirmed {
		s.receipts.Confirm(number)
	}
	l := s.node.layout.Load()
	if t.request.MapVersion < l.Version && s.mapSent < l.Version {
		s.mapSent = l.Version
		s.send(append([]byte{wire.MapFrame}, l.Encode()...))
	}
	if len(t.request.Calls) == 0 {
		return nil
	}
	if err := t.plan(l, s.mayWrite); err != nil {
		return err
	}
	s.exchange(t)
	return nil
}

// exchange logs and serves a frame. If a replica may refuse, it serves first, and logs only what was stored.
func (s *Session) exchange(t *tour) {
	j, h := &s.node.journal, s.node.config.Host
	log, x := j.current.Load(), &exchange{send: s.send, awaited: 2}
	t.frame = legacy.Frame{
		Definitions: t.request.Definitions, Now: h.Now(), Wall: h.Wall(),
		Receipts: s.receipts, Refusal: j.refusal(log), Busy: s.node.busy, Later: x.reply,
	}
	x.timing = s.node.startTiming(t.request.Calls, t.frame.Now)
	t.frame.LoggedAhead = t.frame.Refusal == wire.NotRefused && t.permitted()
	if t.frame.LoggedAhead {
		defer j.unpin(j.pin(log))
		logEvents(log, t, x)
	}
	if shared := s.node.definitions.Load(); shared != nil {
		t.defs = shared.set
	}
	x.setFirst(t.serve())
	if !t.frame.LoggedAhead {
		logEvents(log, t, x)
	}
	x.done()
}

func logEvents(log *sharedLog, t *tour, x *exchange) {
	if record := t.buildRecord(); len(record) > 0 {
		log.Append(record, x.done)
	} else {
		x.done()
	}
}
