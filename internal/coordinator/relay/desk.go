package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/transport/wire"
)

// MaxRequest is the most bytes in a relay's message.
const MaxRequest = intake.MaxPlain + 1<<10

// A Desk takes relayed calls on one of a node's threads.
type Desk struct {
	host   host.Host
	hasher *event.Hasher
	layout func() *cluster.Map
	done   *host.Mailbox[*job]

	plain   intake.PlainReader
	message []byte
	maps    wire.MapEncoder
}

// A Thread is where a Desk runs.
type Thread interface {
	host.Host
	NewTask(thread int, run func()) host.Task
}

// NewDesk returns a desk for a thread. layout returns the node's newest map.
func NewDesk(thread Thread, hasher *event.Hasher, layout func() *cluster.Map) *Desk {
	d := &Desk{host: thread, hasher: hasher, layout: layout}
	d.done = host.NewMailbox(thread, d.reply)
	return d
}

// A Caller is what a node allows the other end of a link.
type Caller struct {
	// MayHash says that it is trusted to check and hash its own events.
	MayWrite, MayHash bool
	// Unpacks says that it takes a wire.PackedMapMessage.
	Unpacks bool
	// Submit has a call coordinated.
	Submit func(*coordinator.Call)
	// Refusal, unless nil, says whether the node turns every call away for now, and why.
	Refusal func() wire.Refusal
	// Hurry, unless nil, is called after the answer to a read, so that it leaves without waiting for those to writes.
	Hurry func()
	// Waited, unless nil, returns how long ago the request that is being handled reached the machine.
	Waited func() time.Duration
	// Load, unless nil, returns what it is told of the node's load.
	Load func() wire.Load
	// Report takes its totals.
	Report func(wire.Totals)
	// Memory is charged for the calls in flight, beyond what every connection may have.
	Memory interface {
		Take(bytes int64) bool
		Return(bytes int64)
	}
}

// memoryStep is what every connection may have, and the unit in which more is charged.
const memoryStep = 32 << 10

// A Session serves one relay's link, on its desk's thread.
type Session struct {
	desk     *Desk
	caller   Caller
	send     func(message []byte) // nil once the link has closed
	mapSent  uint64
	loadSent wire.Load

	held, charged int64 // bytes
}

// A job is one call in flight.
type job struct {
	session *Session
	number  uint64
	bytes   int64
	call    coordinator.Call
	room    [160]byte // for a usual event
}

var jobs = sync.Pool{New: func() any {
	j := new(job)
	j.call.Event, j.call.Done = j.room[:0], j.end
	return j
}}

// NewSession starts a session. send must copy the message, and must not block.
func (d *Desk) NewSession(caller Caller, send func(message []byte)) *Session {
	return &Session{desk: d, caller: caller, send: send}
}

// End says that the link has closed. Its calls go on, unanswered.
func (s *Session) End() { s.send = nil }

// Handle serves a request, and has finished with it on return. After an error the link must be closed.
func (s *Session) Handle(request []byte) error {
	in, m := codec.NewReader(request), s.desk.layout()
	if in.Uvarint() < m.Version && s.mapSent < m.Version {
		s.mapSent = m.Version
		s.send(s.desk.maps.Message(m, s.caller.Unpacks))
	}
	var waited time.Duration
	if s.caller.Waited != nil {
		waited = s.caller.Waited()
	}
	for in.Len() > 0 {
		var c wire.Call
		c.Read(&in)
		switch {
		case in.Err() != nil:
		case c.Flags&wire.Reports != 0:
			s.caller.Report(wire.ReadTotals(c.Body))
		case c.Flags&wire.Records != 0 && (!s.caller.MayWrite || c.Flags&wire.Plain == 0 && !s.caller.MayHash):
			s.refuse(&c, wire.NotServing) // its role has just changed, as its link's welcome has told it
		default:
			if err := s.begin(m, &c, waited); err != nil {
				return err
			}
		}
	}
	return in.Err()
}

func (s *Session) begin(m *cluster.Map, c *wire.Call, waited time.Duration) error {
	encoded, refusal := s.desk.encode(m, c, waited)
	if s.caller.Refusal != nil {
		own := s.caller.Refusal()
		if own == wire.ClockSkew && c.Flags&wire.Stamped != 0 { // the caller would take that for a verdict on its stamp
			own = wire.NotServing
		}
		refusal = cmp.Or(own, refusal)
	}
	if refusal != wire.NotRefused {
		s.refuse(c, refusal)
		return nil
	}
	if !isWellFormed(m.Features, encoded, c) {
		return codec.ErrMalformed
	}
	const jobBytes, featureBytes = 1 << 10, 80
	size := int64(jobBytes + featureBytes*len(m.Features.Features) + 2*len(encoded))
	if !s.hold(size) {
		s.refuse(c, wire.Overloaded)
		return nil
	}
	j := jobs.Get().(*job)
	j.session, j.number, j.bytes = s, c.Number, size
	call := &j.call
	call.Map, call.Event, call.Groups, call.Relayed = m, append(call.Event[:0], encoded...), c.Groups, c.Marks
	call.Write, call.Strict, call.Timeout = c.Flags&wire.Records != 0, c.Flags&wire.Strict != 0, c.Timeout
	call.Waited, call.Choices, call.Rationed = waited, c.Choices, s.caller.Load != nil
	s.caller.Submit(call)
	return nil
}

// encode returns a call's event, unless the node and the caller differ in their definitions or their clocks.
func (d *Desk) encode(m *cluster.Map, c *wire.Call, waited time.Duration) ([]byte, wire.Refusal) {
	switch now := d.host.Wall(); {
	case m.Provisional() || c.Definitions > m.Features.Version:
		return nil, wire.UnknownDefinitions
	case c.Definitions < m.Features.Version:
		return nil, wire.OutdatedDefinitions
	case !wire.InTime(c.Clock, now), c.Flags&wire.Stamped != 0 && !wire.StampInTime(c.Clock, now, waited):
		return nil, wire.ClockSkew
	case c.Flags&wire.Plain == 0:
		return c.Body, wire.NotRefused
	}
	encoded, err := d.plain.Encode(m.Features, d.hasher, c.Body, c.Flags&wire.Records != 0, c.Clock)
	if err != nil { // the caller found no mistake, so the event's time has only just left its range
		return nil, wire.ClockSkew
	}
	return encoded, wire.NotRefused
}

// isWellFormed keeps one caller from spoiling a frame that others share.
func isWellFormed(defs *feature.Set, encoded []byte, c *wire.Call) bool {
	var e event.Event
	if len(encoded) > MaxRequest || e.Decode(encoded) != nil || e.Version != defs.Version {
		return false
	}
	for groups := c.Groups; groups != 0; groups &= groups - 1 {
		if group := defs.Group(groups.First()); group == nil || !group.HasKey(&e) {
			return false
		}
	}
	return !slices.ContainsFunc(c.Choices, func(choice feature.Choice) bool { return choice.Feature >= len(defs.Features) })
}

func (s *Session) hold(bytes int64) bool {
	for s.held += bytes; s.held > s.charged+memoryStep; s.charged += memoryStep {
		if !s.caller.Memory.Take(memoryStep) {
			s.release(bytes)
			return false
		}
	}
	return true
}

func (s *Session) release(bytes int64) {
	for s.held -= bytes; s.charged > 0 && s.held <= s.charged-memoryStep/2; s.charged -= memoryStep {
		s.caller.Memory.Return(memoryStep)
	}
}

func (s *Session) refuse(c *wire.Call, why wire.Refusal) {
	s.desk.message = (&wire.Answer{Number: c.Number, Refusal: why}).Append(s.desk.message[:0])
	s.send(s.desk.message)
}

// tellLoad tells the caller the node's load, if that has changed. It goes just ahead of an answer, and so shares its packet.
func (s *Session) tellLoad() {
	if s.caller.Load == nil {
		return
	}
	if load := s.caller.Load(); load != s.loadSent {
		s.loadSent = load
		s.desk.message = append(s.desk.message[:0], wire.LoadMessage, byte(load))
		s.send(s.desk.message)
	}
}

// tellRation tells the caller the ration for calls like this one, if there is any, just ahead of the answer.
func (s *Session) tellRation(call *coordinator.Call) {
	if r := call.Ration; call.Rationed && r.Share != 0 {
		s.desk.message = appendRation(s.desk.message[:0], r)
		s.send(s.desk.message)
	}
}

// end runs on whichever thread finished the call.
func (j *job) end() { j.session.desk.done.Put(j) }

func (d *Desk) reply(done []*job) {
	var lines prefetch.List
	for _, j := range done {
		lines.WriteSpan(prefetch.Value(j))
	}
	lines.Issue()
	for _, j := range done {
		s, call := j.session, &j.call
		if s.send != nil {
			s.tellLoad()
			s.tellRation(call)
			a := wire.Answer{
				Number: j.number, Whole: !call.Unanswered(), Outcome: call.Outcome, Duplicate: call.Duplicate, Outranked: call.Outranked, AsOf: call.AsOf,
			}
			d.message = call.Values.Append(a.Append(d.message[:0]))
			s.send(d.message)
			if !call.Write && s.caller.Hurry != nil {
				s.caller.Hurry()
			}
		}
		s.release(j.bytes)
		j.session = nil
		jobs.Put(j)
	}
}
