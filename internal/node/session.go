package node

import (
	"errors"
	"slices"

	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/wire"
	"example.com/velocity/internal/shard"
)

var (
	errReadOnly    = errors.New("this credential may not record events")
	errNoSuchShard = errors.New("a call names a shard that doesn't exist")
)

// A Session serves one coordinator's connection. This is the request path: the connection's goroutine appends
// the frame's events to the write-ahead log, calls each replica in turn meanwhile, and the reply leaves once both are done.
type Session struct {
	node     *Node
	send     func(frame []byte)
	mayWrite bool

	receipts *shard.Receipts
	mapSent  uint64
	request  wire.Request
	batchOf  []int32 // by shard: one more than its position in batches
	batches  []shard.Batch
	busy     []*shard.Batch
	places   []place // of each part of each call, in turn
	shares   []recordedShare
	record   []byte
	frame    shard.Frame
}

type place struct{ batch, ask int32 }

// NewSession starts a session. send must copy the frame, and must not block.
func (n *Node) NewSession(send func(frame []byte), mayWrite bool) *Session {
	return &Session{
		node: n, send: send, mayWrite: mayWrite, receipts: new(shard.Receipts), batchOf: make([]int32, len(n.Map().Shards)),
	}
}

// Handle serves a frame, and keeps it. Calls must not overlap. After an error the connection must be closed.
func (s *Session) Handle(frame []byte) error {
	if err := s.request.Decode(frame); err != nil {
		return err
	}
	for _, number := range s.request.Confirmed {
		s.receipts.Confirm(number)
	}
	l := s.node.layout.Load()
	if s.request.MapVersion < l.Version && s.mapSent < l.Version {
		s.mapSent = l.Version
		s.send(append([]byte{wire.MapFrame}, l.Encode()...))
	}
	if len(s.request.Calls) == 0 {
		return nil
	}
	if err := s.sortByShard(); err != nil {
		return err
	}
	s.exchange(l)
	return nil
}

// exchange logs and serves the frame. If a replica may refuse, it serves first, and logs only what was stored.
func (s *Session) exchange(l *layout) {
	j, h := &s.node.journal, s.node.config.Host
	log, x := j.current.Load(), &exchange{send: s.send, awaited: 2}
	s.frame = shard.Frame{
		Definitions: s.request.Definitions, Now: h.Now(), Wall: h.Wall(),
		Receipts: s.receipts, Refusal: j.refusal(log), Later: x.reply,
	}
	x.timing = s.node.startTiming(s.request.Calls, s.frame.Now)
	x.first, _ = frameBuffers.Get().(*[]byte)
	s.frame.LoggedAhead = s.frame.Refusal == wire.NotRefused && s.permitted(l)
	if s.frame.LoggedAhead {
		defer j.unpin(j.pin(log))
		s.logEvents(log, x)
	}
	*x.first = s.serve(append((*x.first)[:0], wire.ReplyFrame), l)
	if !s.frame.LoggedAhead {
		s.logEvents(log, x)
	}
	x.done(nil)
}

func (s *Session) permitted(l *layout) bool {
	for i := range s.batches {
		b := &s.batches[i]
		if r := l.replica(b.Asks[0].Part.Shard); r == nil || !r.Permits(b) {
			return false
		}
	}
	return true
}

func (s *Session) logEvents(log *wal.Log, x *exchange) {
	if s.buildRecord() {
		log.Append(s.record, x.done)
	} else {
		x.done(nil)
	}
}

// prepare works out the frame's keys and starts loading them into the CPU's cache, all before any lock is taken.
func (s *Session) prepare(l *layout) {
	shared := s.node.definitions.Load()
	if shared == nil {
		return
	}
	var lines prefetch.List
	for i := range s.batches {
		b := &s.batches[i]
		b.Prepare(shared.set)
		if r := l.replica(b.Asks[0].Part.Shard); r != nil {
			r.Locate(&lines, b)
		}
	}
	for i := range s.batches {
		s.batches[i].Prefetch(&lines)
	}
	lines.Issue()
}

// serve puts the replicas that are busy last, by when they seldom still are.
func (s *Session) serve(reply []byte, l *layout) []byte {
	s.prepare(l)
	s.busy = s.busy[:0]
	for i := range s.batches {
		b := &s.batches[i]
		var served bool
		if r := l.replica(b.Asks[0].Part.Shard); r == nil {
			reply = shard.Refuse(reply, b, wire.NotServing)
		} else if reply, served = r.TryServe(reply, b); !served {
			s.busy = append(s.busy, b)
		}
	}
	for _, b := range s.busy {
		reply = l.replica(b.Asks[0].Part.Shard).Serve(reply, b)
	}
	return reply
}

func (s *Session) sortByShard() error {
	for i := range s.batches {
		s.batchOf[s.batches[i].Asks[0].Part.Shard] = 0
	}
	s.batches, s.places = s.batches[:0], s.places[:0]
	for i := range s.request.Calls {
		call := &s.request.Calls[i]
		for _, part := range call.Parts {
			if int(part.Shard) >= len(s.batchOf) {
				return errNoSuchShard
			}
			if part.Flags&wire.Store != 0 && !s.mayWrite {
				return errReadOnly
			}
			if s.batchOf[part.Shard] == 0 {
				s.addBatch()
				s.batchOf[part.Shard] = int32(len(s.batches))
			}
			position := s.batchOf[part.Shard] - 1
			b := &s.batches[position]
			s.places = append(s.places, place{position, int32(len(b.Asks))})
			b.Asks = append(b.Asks, shard.Ask{Call: call, Part: part})
		}
	}
	return nil
}

// addBatch reuses the room of an earlier frame's asks.
func (s *Session) addBatch() {
	s.batches = slices.Grow(s.batches, 1)[:len(s.batches)+1]
	last := &s.batches[len(s.batches)-1]
	last.Reset(&s.frame)
}

// buildRecord gathers what the replicas store, duplicates included: their first copies may not be synced yet.
func (s *Session) buildRecord() (stored bool) {
	s.record = s.record[:0]
	places := s.places
	for i := range s.request.Calls {
		call := &s.request.Calls[i]
		s.shares = s.shares[:0]
		encoded := call.Event.Bytes()
		for j, part := range call.Parts {
			b := &s.batches[places[j].batch]
			ask := &b.Asks[places[j].ask]
			if !ask.Stored() && (!s.frame.LoggedAhead || part.Flags&wire.Store == 0) {
				continue
			}
			if ask.Scrubbed != nil && len(ask.Scrubbed) < len(encoded) {
				encoded = ask.Scrubbed
			}
			var flags event.RowFlags
			if part.Flags&wire.Home != 0 {
				flags = event.Home
			}
			s.shares = append(s.shares, recordedShare{part.Shard, flags, part.Families, b.Applied})
		}
		places = places[len(call.Parts):]
		if len(s.shares) > 0 {
			s.record = appendRecorded(s.record, s.shares, encoded)
		}
	}
	return len(s.record) > 0
}
