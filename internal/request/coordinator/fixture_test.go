package coordinator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host/simhost"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/snapshot"
	"example.com/velocity/internal/request/wire"
)

const timeout = 200 * time.Millisecond

// A fixture is a coordinator of one shard with one count, whose replicas' answers the test makes up.
// Node n holds seat n-1, in incarnation n.
type fixture struct {
	*Coordinator
	t     *testing.T
	clock *simhost.Scheduler
	calls int
	// asked has the calls that each node was sent and hasn't answered, and confirmed the numbers that it was told.
	asked     map[cluster.NodeID][]wire.Call
	confirmed map[cluster.NodeID][]uint32
}

func newFixture(t *testing.T, seats int) *fixture {
	defs, err := feature.New(
		[]feature.Field{{Name: "card", Type: feature.Key}},
		[]*feature.Feature{
			{Name: "uses", Events: []string{"auth"}, By: []string{"card"}, Window: feature.Minute, Bucket: feature.Second},
		},
		feature.Day,
	)
	if err != nil {
		t.Fatal(err)
	}
	m := &cluster.Map{Version: 1, Shards: make([]cluster.Shard, 1), Features: defs}
	for id := range cluster.NodeID(seats) {
		m.Nodes = append(m.Nodes, cluster.Node{ID: id + 1})
		m.Shards[0].Seats = append(m.Shards[0].Seats, id+1)
	}
	f := &fixture{
		t: t, clock: simhost.New(1),
		asked: map[cluster.NodeID][]wire.Call{}, confirmed: map[cluster.NodeID][]uint32{},
	}
	f.Coordinator = New(Config{Host: f.clock.NewHost(), Map: m, Send: f.deliver, Wake: func() {}})
	return f
}

func (f *fixture) deliver(to cluster.NodeID, frame []byte) {
	var request wire.Request
	if err := request.Decode(bytes.Clone(frame)); err != nil {
		f.t.Fatal(err)
	}
	f.asked[to] = append(f.asked[to], request.Calls...)
	f.confirmed[to] = append(f.confirmed[to], request.Confirmed...)
}

type testCall struct {
	Call
	done bool
}

func (f *fixture) write() *testCall { return f.submit(Call{Write: true}) }
func (f *fixture) read() *testCall  { return f.submit(Call{Families: 1}) }

// submit gives a call a new event on the one card, and sends it.
func (f *fixture) submit(settings Call) *testCall {
	f.calls++
	var b event.Builder
	b.SetIdentifier(0, event.Hash{Hi: 1})
	call := &testCall{Call: settings}
	call.Map, call.Done = f.layout, func() { call.done = true }
	call.Event = b.Append(nil, event.NewHasher([]byte("secret")), event.Head{
		ID: fmt.Sprint("event-", f.calls), Time: f.clock.Wall(), Version: f.layout.Features.Version,
	})
	if call.Timeout == 0 {
		call.Timeout = timeout
	}
	f.Submit(&call.Call)
	f.Flush()
	return call
}

// A replica is what a node knows when it answers.
type replica struct {
	applied, depth uint64
	base           int64
	pending        []uint64 // event ids
	age            time.Duration
	replaced       cluster.NodeID // a node whose seat it knows to have a later holder
	leads          bool
	duplicate      bool // it has another copy of the event
	busy           bool // as the spare, it only stores
	// refusal declines a write. The replica still gives a snapshot unless it is NotServing, Overloaded or TooHot.
	refusal    wire.Refusal
	tape       snapshot.TapeID // stands for the base and pending events, as far as tapeLength
	tapeLength int
}

// answer has a node answer the oldest call that it was sent, and returns what that asked.
func (f *fixture) answer(from cluster.NodeID, r replica) wire.Part {
	f.t.Helper()
	if len(f.asked[from]) == 0 {
		f.t.Fatalf("node %d wasn't asked", from)
	}
	call := f.asked[from][0]
	f.asked[from] = f.asked[from][1:]

	standing := wire.Standing{
		Seat: uint8(from - 1), Seats: uint8(len(f.layout.Nodes)), Incarnation: uint32(from), Applied: r.applied, Age: r.age,
		Leads: r.leads,
	}
	if r.replaced != 0 {
		standing.Known[r.replaced-1] = cluster.MaxSeats + 1
	}
	flags := r.flags(call.Parts[0].Flags)
	frame, section := wire.BeginSection([]byte{wire.ReplyFrame}, &standing)
	frame, body := wire.BeginAnswer(frame, call.Number, flags, r.refusal)
	if flags&wire.Snapshots != 0 {
		frame = r.appendSnapshot(frame, f.layout.Features.Families[0], call.AsOf, flags&wire.Settled != 0)
	}
	body.End(frame)
	section.End(frame)
	if err := f.Receive(from, frame); err != nil {
		f.t.Fatal(err)
	}
	f.Flush()
	return call.Parts[0]
}

func (r replica) flags(asked wire.PartFlags) (flags wire.AnswerFlags) {
	switch {
	case asked&wire.Store == 0:
	case r.refusal == wire.NotRefused || r.refusal == wire.TooHot:
		flags |= wire.Stored
	default:
		flags |= wire.Declined
	}
	if r.refusal == wire.NotServing || r.refusal == wire.Overloaded || r.refusal == wire.TooHot || r.busy && asked&wire.Spare != 0 {
		return flags
	}
	if asked&wire.Settle != 0 {
		flags |= wire.Settled
	}
	return flags | wire.Snapshots
}

func (r replica) appendSnapshot(dst []byte, family *feature.Family, asOf int64, settled bool) []byte {
	s := snapshot.Snapshot{Settled: settled, Duplicate: r.duplicate, Base: tally.Totals{tally.Number(r.base)}, Depth: r.depth}
	s.Tape, s.TapeLength = r.tape, r.tapeLength
	for _, id := range r.pending {
		s.Pending = snapshot.AppendEntry(s.Pending, family, asOf, &feature.Fact{ID: event.Hash{Hi: id}, Time: asOf, Counts: 1}, 0)
	}
	dst, size := wire.Begin(dst)
	dst = s.Append(dst, family)
	size.End(dst)
	return dst
}

// refuseUntilDone has some nodes refuse all that they are asked, while time passes.
func (f *fixture) refuseUntilDone(call *testCall, refusal wire.Refusal, nodes ...cluster.NodeID) {
	for !call.done {
		for _, id := range nodes {
			for len(f.asked[id]) > 0 {
				f.answer(id, replica{refusal: refusal})
			}
		}
		f.clock.Run(time.Millisecond)
	}
}

func (f *fixture) wantWaiting(call *testCall) {
	f.t.Helper()
	if call.done {
		f.t.Fatalf("the call ended early, as %q with %+v", call.Outcome, call.Values.All())
	}
}

func (f *fixture) want(call *testCall, outcome answer.Outcome, value answer.Value) {
	f.t.Helper()
	if !call.done || call.Outcome != outcome || call.Values.At(0) != value {
		f.t.Fatalf("done is %v, as %q with %+v; want %q with %+v", call.done, call.Outcome, call.Values.At(0), outcome, value)
	}
}

// wantFlagged is want for a value that is unavailable, whatever its age.
func (f *fixture) wantFlagged(call *testCall, outcome answer.Outcome, reason answer.Reason) {
	f.t.Helper()
	f.want(call, outcome, answer.Value{Status: answer.Unavailable, Reason: reason, Age: call.Values.At(0).Age})
}

func exactly(count int64) answer.Value { return answer.Value{Status: answer.OK, Value: count} }
