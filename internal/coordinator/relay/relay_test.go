package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/hedge"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

var hasher = event.NewHasher([]byte("secret"))

// A rig is a relay and the desks of some nodes, whose calls the test answers.
type rig struct {
	*simhost.Scheduler
	*Relay
	host     *simhost.Host
	sessions map[cluster.NodeID]*Session
	taken    []taken // in the order in which nodes began them
	dialled  []cluster.NodeID
	sends    int
	stopped  map[cluster.NodeID]bool
}

type taken struct {
	*coordinator.Call
	node cluster.NodeID
}

// newRig has the last node in the caller's zone.
func newRig(tb testing.TB, count cluster.NodeID) *rig {
	r := &rig{Scheduler: simhost.New(1), sessions: map[cluster.NodeID]*Session{}}
	var nodes []cluster.Node
	for id := cluster.NodeID(1); id <= count; id++ {
		nodes = append(nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint("z", id)})
	}
	m := must.Get(cluster.NewMap("test", hasher.Fingerprint(), nodes, 3, 1, featurefile.Reference()))
	m.ID, r.host = "founded", r.NewHost()
	r.Relay = New(Config{
		Host: r.host, Map: m, Zone: fmt.Sprint("z", count),
		Connect: func(id cluster.NodeID) {
			r.dialled = append(r.dialled, id)
			r.After(0, func() { r.tellLink(id) })
		},
		Disconnect: func(id cluster.NodeID) { r.After(0, func() { r.LinkGone(id) }) },
		Send: func(to cluster.NodeID, message []byte) {
			message, r.sends = slices.Clone(message), r.sends+1
			r.After(0, func() { must.Succeed(tb, r.sessions[to].Handle(message)) })
		},
		SetAlarm: func(at time.Duration) {
			if at != Never {
				r.After(at-r.host.Now(), func() {
					if r.alarmAt == at {
						r.Ring()
					}
				})
			}
		},
	})
	for _, n := range nodes {
		r.openDesk(tb, m, n.ID)
	}
	r.Open()
	r.Run(time.Millisecond)
	return r
}

// tellLink ends a dial.
func (r *rig) tellLink(id cluster.NodeID) {
	if r.stopped[id] {
		r.LinkDown(id)
	} else {
		r.LinkUp(id)
	}
}

func (r *rig) openDesk(tb testing.TB, m *cluster.Map, id cluster.NodeID) {
	h := r.NewHost()
	caller := Caller{MayWrite: true, MayHash: true, Memory: quota.New(8<<20, false).For(""), Report: func(wire.Totals) {}}
	caller.Submit = func(call *coordinator.Call) {
		call.Begin(h)
		r.taken = append(r.taken, taken{call, id})
	}
	r.sessions[id] = NewDesk(h, hasher, func() *cluster.Map { return m }).NewSession(caller, func(message []byte) {
		message = slices.Clone(message)
		r.After(0, func() { must.Succeed(tb, r.Receive(id, message)) })
	})
}

type sentCall struct {
	coordinator.Call
	done bool
}

var anEvent = intake.Event{ID: "a", Type: "auth", Fields: []intake.Field{
	intake.Int("card", 7), intake.Text("ip", " ::ffff:10.1.2.3"), intake.Number("amount", "1e2"), intake.Unusable("device"),
}}

// prepare makes a call as a client does, with the secret or without.
func (r *rig) prepare(hasSecret bool) *sentCall {
	var request intake.Request
	c, own := new(sentCall), hasher
	if !hasSecret {
		own = event.NewHasher(nil)
	}
	if err := request.Record(r.layout.Features, own, &anEvent, r.host.Wall()); err != nil {
		panic(err)
	}
	c.Call = coordinator.Call{Map: r.layout, Event: request.Encoded, Write: true, Timeout: time.Second, Done: func() { c.done = true }}
	if !hasSecret {
		c.Plain = must.Get(request.AppendPlain(nil, anEvent.ID, anEvent.Type, anEvent.Fields))
	}
	c.Begin(r.host)
	return c
}

func (r *rig) start(calls ...*sentCall) *sentCall {
	for _, c := range calls {
		r.Start(&c.Call)
	}
	r.Run(time.Millisecond)
	return calls[0]
}

func (r *rig) record() *sentCall { return r.start(r.prepare(true)) }

func (r *rig) recordMany(count int) (calls []*sentCall) {
	for range count {
		calls = append(calls, r.prepare(true))
	}
	r.start(calls...)
	return calls
}

func (t taken) succeed() {
	t.Outcome = answer.Stored
	t.Values.SetOK(0, int64(t.node))
	t.NoteAnswered()
	t.Done()
}

func TestACallGoesToOneNodeOfItsZone(t *testing.T) {
	r := newRig(t, 9)
	c := r.record()
	r.taken[0].succeed()
	r.Run(time.Second)
	if got := c.Values.At(0); len(r.taken) != 1 || got.Value != 9 || c.Outcome != answer.Stored || c.Unanswered() || len(r.dialled) != keptLinks {
		t.Errorf("%d sends on links to %v gave %s, %+v", len(r.taken), r.dialled, c.Outcome, got)
	}
}

func TestALateCallIsHedgedUnchangedAndItsNodeAvoidedUntilItHasRecovered(t *testing.T) {
	for _, hasSecret := range []bool{true, false} {
		r := newRig(t, 3)
		hashed := r.prepare(true)
		c := r.start(r.prepare(hasSecret))
		r.Run(hedge.FirstPatience)
		slow, hedge := r.taken[0], r.taken[1]
		c.Marks().Mark(hashed.Event)
		if !slices.Equal(slow.Event, hashed.Event) || !slices.Equal(hedge.Event, hashed.Event) || slow.node == hedge.node {
			t.Fatalf("n%d got %x and n%d got %x, want %x", slow.node, slow.Event, hedge.node, hedge.Event, hashed.Event)
		}
		hedge.succeed()
		r.Run(time.Minute)
		r.record()
		r.taken[2].succeed()
		slow.succeed()
		r.Run(mostAvoidance / 2)
		r.record()
		r.taken[3].succeed()
		r.Run(mostAvoidance)
		r.record()
		if !c.done || r.taken[2].node == slow.node || r.taken[3].node == slow.node || r.taken[4].node != slow.node {
			t.Errorf("done: %v; the next calls went to n%d, n%d and n%d", c.done, r.taken[2].node, r.taken[3].node, r.taken[4].node)
		}
	}
}

// warmUp has a call answered in a millisecond, and returns its node.
func (r *rig) warmUp() cluster.NodeID {
	r.record()
	first := r.taken[0]
	first.succeed()
	r.Run(time.Millisecond)
	r.taken = nil
	return first.node
}

func TestANewCallPassesASilentNodeAndItsAnswerEndsTheWaitOfAllOthers(t *testing.T) {
	const count = 100
	r := newRig(t, 3)
	paused := r.warmUp()
	r.recordMany(count)
	r.Run(2 * hedge.LeastPatience)
	r.record()
	last := r.taken[len(r.taken)-1]
	if len(r.taken) > count*6/5 || last.node == paused {
		t.Fatalf("there were %d sends, and the last went to n%d", len(r.taken), last.node)
	}
	last.succeed()
	r.Run(time.Millisecond / 2)
	if hedges := len(r.taken) - count - 1; hedges < count {
		t.Errorf("%d of %d calls were hedged", hedges, count)
	}
}

func TestACallIsHedgedByHalfItsTimeoutUnlessAnswersUsuallyTakeLonger(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		timeout, answers time.Duration
		sends            int
	}{{4 * ms, 3 * ms / 2, 2}, {10 * ms, 4 * ms, 2}, {4 * ms, 3 * ms, 1}} {
		r, timeout := newRig(t, 3), c.timeout
		for range 50 {
			r.record()
			r.Run(c.answers - ms)
			for _, send := range r.taken {
				send.succeed()
			}
			r.taken = nil
			r.Run(time.Millisecond)
		}
		call := r.prepare(true)
		call.Timeout = timeout
		r.start(call)
		if r.Run(timeout/2 - time.Millisecond); len(r.taken) != c.sends {
			t.Errorf("%+v: a call had %d sends by half of its timeout", c, len(r.taken))
		}
		if r.Run(timeout); c.sends == 1 && len(r.taken) > 1 {
			t.Errorf("%+v: a call was hedged too late for an answer", c)
		}
	}
}

func TestAnEventIsRefusedOnlyIfEverySendWas(t *testing.T) {
	refuse := func(_ *rig, first taken) { first.Refuse(answer.NoMajority) }
	for name, c := range map[string]struct {
		first func(*rig, taken)
		want  answer.Outcome
	}{
		"refused too":    {refuse, answer.Refused},
		"unanswered":     {func(*rig, taken) {}, answer.Unknown},
		"its link broke": {func(r *rig, first taken) { r.LinkDown(first.node) }, answer.Unknown},
		"stored later":   {func(_ *rig, first taken) { first.succeed() }, answer.Stored},
	} {
		r := newRig(t, 3)
		call := r.record()
		r.Run(3 * hedge.FirstPatience)
		for _, hedge := range r.taken[1:3] {
			refuse(r, hedge)
		}
		r.Run(time.Millisecond)
		c.first(r, r.taken[0])
		r.Run(time.Second)
		if ok := call.Values.At(0).Status == answer.OK; !call.done || call.Outcome != c.want || ok != (c.want == answer.Stored) {
			t.Errorf("the first send: %s. The outcome is %q, with %+v", name, call.Outcome, call.Values.At(0))
		}
	}
}

func TestANodeThatFlagsAnAnswerIsAvoidedOnlyIfAnotherDoesBetter(t *testing.T) {
	for _, othersDoBetter := range []bool{false, true} {
		r := newRig(t, 3)
		c := r.record()
		for i := 0; !c.done; i++ {
			if i > 0 && othersDoBetter {
				r.taken[i].succeed()
			} else {
				r.taken[i].Refuse(answer.NoMajority)
			}
			r.Run(time.Millisecond)
		}
		r.record()
		if first, next := r.taken[0].node, r.taken[len(r.taken)-1].node; (next != first) != othersDoBetter || r.nodes[1].avoidedUntil != 0 {
			t.Errorf("others did better: %v; after n%d the next call went to n%d", othersDoBetter, first, next)
		}
	}
}

func TestABrokenLinksCallsAllGoElsewhereAtOnce(t *testing.T) {
	r := newRig(t, 4)
	r.recordMany(500)
	r.LinkDown(4)
	r.Run(time.Millisecond)
	if len(r.taken) != 1000 || len(r.dialled) != 4 {
		t.Errorf("there were %d sends, and links to %v", len(r.taken), r.dialled)
	}
}

func TestANodeThatHasLeftIsNotDialledAgain(t *testing.T) {
	r := newRig(t, 3)
	next := r.layout.Next()
	next.Nodes = next.Nodes[:2]
	r.SetMap(next)
	r.LinkGone(3)
	if len(r.dialled) != 3 {
		t.Errorf("it dialled %v", r.dialled)
	}
}

func TestHedgesAreCappedUnlessTheyWin(t *testing.T) {
	const count = 500
	r := newRig(t, 3)
	calls := r.recordMany(count)
	r.Run(100 * time.Millisecond)
	if hedges := len(r.taken) - count; hedges != hedge.FreeHedges+count/hedge.AnswersPerHedge {
		t.Errorf("a cluster that answers nothing got %d hedges", hedges)
	}
	for next, round := count, 0; round < 100; round++ {
		for ; next < len(r.taken); next++ {
			r.taken[next].succeed()
		}
		r.Run(time.Millisecond)
	}
	if slices.ContainsFunc(calls, func(c *sentCall) bool { return !c.done || c.Unanswered() }) {
		t.Error("some calls still wait for the one node that is silent")
	}
}

func TestACallersClockIsChecked(t *testing.T) {
	for _, offset := range []time.Duration{-limits.MaxBehind - time.Second, limits.MaxAhead + time.Second} {
		r := newRig(t, 3)
		r.host.SetClockOffset(offset)
		c := r.record()
		r.Run(time.Second)
		if len(r.taken) > 0 || c.Outcome != answer.Refused || c.Values.At(0).Reason != answer.ClockSkew {
			t.Errorf("off by %v, %d nodes took it: %s, %+v", offset, len(r.taken), c.Outcome, c.Values.At(0))
		}
	}
}

func TestANodeHoldsACallerToItsRole(t *testing.T) {
	for _, c := range []struct{ mayWrite, hashed, taken bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		r := newRig(t, 3)
		for _, s := range r.sessions {
			s.caller.MayWrite, s.caller.MayHash = c.mayWrite, false
		}
		r.start(r.prepare(c.hashed))
		if len(r.taken) > 0 != c.taken {
			t.Errorf("%+v: %d nodes took it", c, len(r.taken))
		}
	}
}

func TestCallsPastACallersMemoryAreRefusedAndTheMemoryComesBack(t *testing.T) {
	const bytes = 8 * memoryStep
	r, memory := newRig(t, 3), quota.New(bytes, false).For("")
	for _, s := range r.sessions {
		s.caller.Memory = memory
	}
	calls := r.recordMany(1000)
	last := calls[len(calls)-1]
	if last.Outcome != answer.Refused || last.Values.At(0).Reason != answer.Overloaded || r.sends > 1200 {
		t.Errorf("after %d sends, the last call got %q, %+v", r.sends, last.Outcome, last.Values.At(0))
	}
	for _, call := range r.taken {
		call.succeed()
	}
	r.Run(time.Millisecond)
	for range bytes / memoryStep {
		if !memory.Take(memoryStep) {
			t.Fatal("some memory is still held")
		}
	}
}

func FuzzSession(f *testing.F) {
	r := newRig(f, 3)
	c := r.prepare(false)
	for flags, body := range map[wire.CallFlags][]byte{0: c.Event, wire.Records: c.Event, wire.Plain: c.Plain, wire.Records | wire.Plain: c.Plain} {
		call := wire.Call{Flags: flags, Definitions: r.layout.Features.Version, Clock: r.host.Wall(), Groups: 1 << 40, Body: body}
		f.Add(call.Append(wire.BeginRequest(nil, r.layout.Version)))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		r.taken = nil
		r.openDesk(t, r.layout, 1)
		r.sessions[1].send = func([]byte) {}
		_ = r.sessions[1].Handle(request) // most are malformed
		for _, call := range r.taken {
			if e := new(event.Event); e.Decode(call.Event) != nil || e.Version != r.layout.Features.Version {
				t.Errorf("a replica would turn down the frame with %x", call.Event)
			}
		}
	})
}
