package door

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// A rig is a door on the first of a shard's three nodes. The test plays the coordinators and the replicas.
type rig struct {
	*Door
	*simhost.Scheduler
	layout *cluster.Map
	sent   map[cluster.NodeID][]wire.Frame
	number uint64
}

func newRig() *rig {
	defs := must.Get(feature.New([]feature.Field{{Name: "card", Type: feature.Key}},
		[]*feature.Feature{{Name: "n", Events: []string{"auth"}, By: []string{"card"}, Window: feature.Hour, Bucket: feature.Minute}}, feature.DefaultIDMemory))
	r := &rig{Scheduler: simhost.New(1)}
	r.layout = must.Get(cluster.NewMap("test", "f", []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}, 3, 1, defs))
	r.layout.Active = version.Third
	r.restart()
	return r
}

func (r *rig) restart() {
	r.sent = map[cluster.NodeID][]wire.Frame{}
	r.Door = New(Config{Self: 1, Host: r.NewHost(), Map: func() *cluster.Map { return r.layout }, Send: func(to cluster.NodeID, request *Request) {
		var f wire.Frame
		in := codec.NewReader(slices.Clone(request.Encoded))
		wire.ReadRequestHead(&in)
		f.Read(&in)
		r.sent[to] = append(r.sent[to], f)
	}})
}

// A caller has the replies of each message that it has been passed.
type caller struct {
	Origin
	messages [][]wire.Reply
	states   []wire.DoorState
}

func newCaller() *caller {
	c := new(caller)
	c.Send = func(message []byte) {
		in := codec.NewReader(slices.Clone(message))
		if in.Byte() == wire.DoorStateMessage {
			c.states = append(c.states, wire.ReadDoorState(&in))
			return
		}
		var replies []wire.Reply
		for in.Uvarint(); in.Len() > 0; {
			replies = append(replies, wire.Reply{})
			wire.ReadPassedBack(&in, &replies[len(replies)-1])
		}
		c.messages = append(c.messages, replies)
	}
	return c
}

// pass sends a write of one row, which the edits may change.
func (r *rig) pass(c *caller, edits ...func(*Part)) wire.FrameID {
	r.number++
	p := &Part{
		Frame: &wire.Frame{
			Kind: wire.Write, ID: wire.FrameID{Coordinator: 7, Number: r.number}, Definitions: r.layout.Features.Version, AsOf: r.Wall(),
			Rows: event.AppendRow(nil, 0, 1, []byte("event")),
		},
		Passage: wire.Passage{Targets: wire.Targets{1, 2, 3}, Patience: time.Second}, From: &c.Origin, Count: 1, Now: r.Now(), Wall: r.Wall(),
	}
	for _, edit := range edits {
		edit(p)
	}
	r.Pass(p)
	return p.ID
}

// flushed returns what the second node has been sent since the last call.
func (r *rig) flushed() []wire.Frame {
	r.Run(time.Millisecond)
	frames := r.sent[2]
	r.sent[2] = nil
	return frames
}

func (r *rig) reply(from cluster.NodeID, f wire.Frame, reply wire.Reply) {
	reply.Number = f.ID.Number
	r.Receive(from, reply.Append(nil))
}

func voice(seat uint8) wire.Voice {
	return wire.Voice{Seat: seat, Seats: 3, Known: [cluster.MaxSeats]uint64{1, 1, 1}}
}

func figures(rows ...int) (values []byte) {
	for _, row := range rows {
		values = (&wire.Figures{Row: row}).Append(values, []int64{42})
	}
	return values
}

// exact is a replica's usual reply.
func exact(seat uint8, rows ...int) wire.Reply {
	reply := wire.Reply{Synced: true, Voice: voice(seat), Values: figures(rows...)}
	reply.Cover.Find(voice(seat), []wire.Voice{voice((seat + 1) % 3)})
	return reply
}

func TestPartsShareAFrameOnlyOnTheSameTerms(t *testing.T) {
	for name, edit := range map[string]func(*Part){
		"kind":       func(p *Part) { p.Kind = wire.Read },
		"flags":      func(p *Part) { p.Flags = wire.Again },
		"second":     func(p *Part) { p.AsOf -= feature.Second },
		"map":        func(p *Part) { p.Head.MapVersion++ },
		"tombstones": func(p *Part) { p.Head.Checked.Count++ },
		"targets":    func(p *Part) { p.Targets = wire.Targets{1, 2} },
	} {
		r, c := newRig(), newCaller()
		r.pass(c)
		r.pass(c, edit)
		r.pass(c)
		r.pass(c, edit)
		if frames := r.flushed(); len(frames) != 2 || event.CountRows(frames[0].Rows) != 2 {
			t.Errorf("with another %s, four parts became %+v", name, frames)
		}
	}
}

// A coordinator calls a write refused once the nodes that it has named have declined it.
func TestRowsGoOnlyToTheNamedNodes(t *testing.T) {
	r := newRig()
	r.pass(newCaller(), func(p *Part) { p.Targets = wire.Targets{1, 2} })
	if r.Run(time.Millisecond); len(r.sent[1]) != 1 || len(r.sent[2]) != 1 || len(r.sent[3]) != 0 {
		t.Errorf("the nodes were sent %+v", r.sent)
	}
}

func TestAPartThatCannotBePassedOnIsTurnedAway(t *testing.T) {
	for name, edit := range map[string]func(*Part){
		"a later map":          func(p *Part) { p.Head.MapVersion = 99 },
		"other definitions":    func(p *Part) { p.Definitions++ },
		"a wrong clock":        func(p *Part) { p.AsOf += feature.Hour },
		"an unknown shard":     func(p *Part) { p.Shard = 9 },
		"a stranger":           func(p *Part) { p.Targets = wire.Targets{1, 2, 4} },
		"a node twice":         func(p *Part) { p.Targets = wire.Targets{2, 2} },
		"a minority":           func(p *Part) { p.Targets = wire.Targets{2} },
		"another row's window": func(p *Part) { p.Windows = []wire.Window{{Row: 1}} },
		"too many bytes":       func(p *Part) { p.Rows = event.AppendRow(nil, 0, 1, make([]byte, mostPartBytes)) },
		"too many rows":        func(p *Part) { p.Count = mostRows + 1 },
	} {
		r, c := newRig(), newCaller()
		if r.pass(c, edit); r.flushed() != nil || !reflect.DeepEqual(c.messages, [][]wire.Reply{nil}) {
			t.Errorf("with %s, the nodes were sent %+v, and the caller %+v", name, r.sent, c.messages)
		}
	}
}

func TestAPartGetsOneMessageOnceItIsStoredAndHasItsValues(t *testing.T) {
	r, first, second := newRig(), newCaller(), newCaller()
	r.pass(first)
	r.pass(second)
	f := r.flushed()[0]
	if r.reply(1, f, exact(0, 1)); first.messages != nil || second.messages != nil {
		t.Fatal("a reply was passed back before a majority had the frame")
	}
	if r.reply(2, f, exact(1, 1)); first.messages != nil {
		t.Fatal("a part without values was answered")
	}
	r.reply(3, f, exact(2, 0, 1))
	synced := func(seat uint8) wire.Reply { return wire.Reply{Synced: true, Voice: voice(seat), Values: []byte{}} }
	if want := [][]wire.Reply{{synced(0), synced(1), exact(2, 0)}}; !reflect.DeepEqual(first.messages, want) {
		t.Errorf("the first caller got %+v, want %+v", first.messages, want)
	}
	if want := [][]wire.Reply{{exact(0, 0), synced(1)}}; !reflect.DeepEqual(second.messages, want) {
		t.Errorf("the second caller got %+v, want %+v", second.messages, want)
	}
	if r.Run(10 * time.Millisecond); r.rows != 0 || len(r.Door.sent)+len(r.awaited) != 0 || !r.Idle() {
		t.Errorf("the door still has %d rows", r.rows)
	}
}

func TestStaleValuesComeBeforeACallEndsAndAreNoDoubtToOthers(t *testing.T) {
	r, hurried, other := newRig(), newCaller(), newCaller()
	for _, c := range []*caller{hurried, other} {
		r.pass(c, func(p *Part) { p.Patience = 5 * time.Millisecond })
	}
	stale := wire.Reply{Age: time.Second, Values: figures(0)}
	r.reply(1, r.flushed()[0], stale)
	if r.Run(6 * time.Millisecond); !reflect.DeepEqual(hurried.messages, [][]wire.Reply{{stale}}) || other.messages != nil {
		t.Errorf("the callers got %+v and %+v", hurried.messages, other.messages)
	}
	if r.Run(listenFor); r.rows != 0 || !r.Idle() {
		t.Errorf("the door still has %d rows", r.rows)
	}
}

func TestOnceAnythingIsUnusualEveryReplyIsPassedBack(t *testing.T) {
	doubt, replaced, declined := exact(1, 0), exact(1, 0), wire.Reply{Refusal: wire.Overloaded}
	doubt.Age, replaced.Voice.Known[0] = time.Minute, 2
	for name, replies := range map[string][]wire.Reply{
		"a doubt": {exact(0, 0), doubt, exact(2, 0)}, "a new holder": {exact(0, 0), replaced, exact(2, 0)}, "declines": {declined, declined, declined},
	} {
		r, c := newRig(), newCaller()
		r.pass(c)
		f := r.flushed()[0]
		for i, reply := range replies {
			r.reply(cluster.NodeID(i+1), f, reply)
		}
		got := slices.Concat(c.messages...)
		if len(got) != 3 || len(got[2].Values) != len(replies[2].Values) || got[1].Age != replies[1].Age {
			t.Errorf("with %s, the caller got %+v", name, c.messages)
		}
	}
}

func TestRepliesForTheLastProcessAnswerNothing(t *testing.T) {
	r, c := newRig(), newCaller()
	r.pass(c)
	former := r.flushed()[0]
	r.restart()
	r.pass(c)
	r.flushed()
	r.reply(2, former, exact(1, 0))
	if r.reply(3, former, exact(2, 0)); c.messages != nil {
		t.Errorf("the caller got %+v", c.messages)
	}
}

func TestAConfirmationNamesTheShardsOfAllParts(t *testing.T) {
	r, c := newRig(), newCaller()
	ids := []wire.FrameID{r.pass(c), r.pass(c), r.pass(c)}
	f := r.flushed()[0]
	for i, lacking := range [][]cluster.ShardID{{4, 5}, {5, 6}, nil} {
		r.Confirm(ids[i], lacking, r.Now())
	}
	want := []wire.Frame{{Kind: wire.Confirm, ID: f.ID, Lacking: []cluster.ShardID{4, 5, 6}}}
	if got := r.flushed(); !reflect.DeepEqual(got, want) {
		t.Errorf("the replicas were sent %+v", got)
	}
}

func TestAFrameThatGainsAPartAfterItsFirstWasConfirmedWaitsForThatToo(t *testing.T) {
	r, c := newRig(), newCaller()
	r.Confirm(r.pass(c), nil, r.Now())
	r.pass(c)
	if got := r.flushed(); len(got) != 1 || got[0].Kind != wire.Write {
		t.Errorf("the replicas were sent %+v", got)
	}
}

func TestACallerThatConfirmsLateIsKeptApartUntilItIsPrompt(t *testing.T) {
	r, prompt, late := newRig(), newCaller(), newCaller()
	r.pass(late)
	r.Run(time.Second)
	for _, want := range []int{1, 2, 1} { // the first flush finds it out
		r.flushed()
		ids := []wire.FrameID{r.pass(prompt), r.pass(late)}
		if got := r.flushed(); len(got) != want {
			t.Errorf("two parts became %d frames, want %d", len(got), want)
		}
		for i := 0; want == 2 && i < len(ids); i++ {
			r.Confirm(ids[i], nil, r.Now())
		}
	}
}

func TestADoorIsOpenWhileItsShardHasManySenders(t *testing.T) {
	r, c := newRig(), newCaller()
	for _, step := range []struct {
		rate         int
		serves, open bool
	}{{15_000, true, false}, {30_000, true, true}, {18_000, true, true}, {15_000, true, false}, {18_000, true, false}, {90_000, false, false}} {
		for range 100 {
			r.NoteRequests(0, step.rate/50)
			r.Run(time.Second / 50)
			r.Tick(func(cluster.ShardID) bool { return step.serves })
			r.Advise(&c.Origin, 0, false)
		}
		if open := len(c.states) > 0 && c.states[len(c.states)-1].Open; open != step.open {
			t.Errorf("at %+v the caller has been told %+v", step, c.states)
		}
	}
	if len(c.states) != 2 {
		t.Errorf("the caller was told %+v", c.states)
	}
}

// Three busy clients flush every 100 µs, each time with a read and a few writes.
func TestFewRowsOpenADoorOnlyWhereShardsAreOnDifferentNodes(t *testing.T) {
	for _, divided := range []bool{false, true} {
		r, c := newRig(), newCaller()
		if divided {
			r.layout.Nodes, r.layout.Shards = append(r.layout.Nodes, cluster.Node{ID: 4}), append(r.layout.Shards, cluster.Shard{ID: 1})
		}
		for range 50 {
			for range 30_000 / 50 {
				r.NoteFrame(0, 1, false)
				r.NoteFrame(0, 2, false)
				r.EndRequest()
			}
			r.Run(time.Second / 50)
			r.Tick(func(cluster.ShardID) bool { return true })
		}
		if r.Advise(&c.Origin, 0, false); len(c.states) > 0 != divided {
			t.Errorf("with divided %v, the caller was told %+v", divided, c.states)
		}
	}
}
