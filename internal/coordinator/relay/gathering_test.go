package relay

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/gateway"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/testing/must"
)

// A field is 300 callers of nine nodes, which have real desks and meters, and answer after a millisecond.
type field struct {
	*rig
	random  *rand.Rand
	callers []*Relay
	served  map[cluster.NodeID]int
	dials   int
	perCall time.Duration // of a gateway's front thread
}

// newField takes a letter for each node's zone, and the callers' zone.
func newField(t *testing.T, zones, own string) *field {
	f := &field{rig: newRig(t, cluster.NodeID(len(zones))), random: rand.New(rand.NewPCG(1, 2))}
	nodes := slices.Clone(f.layout.Nodes)
	for i := range nodes {
		nodes[i].Zone = zones[i : i+1]
	}
	m := must.Get(cluster.NewMap("test", hasher.Fingerprint(), nodes, 3, len(nodes)/3, featurefile.Reference()))
	m.ID, m.Active = "founded", version.Third
	desk, allowed := NewDesk(f.host, hasher, func() *cluster.Map { return m }), map[cluster.NodeID]Caller{}
	for _, n := range nodes {
		allowed[n.ID] = f.newGateway(m, n.ID)
	}
	for range 300 {
		var r *Relay
		sessions := map[cluster.NodeID]*Session{}
		r = New(Config{
			Host: f.host, Map: m, Zone: own, SetAlarm: func(time.Duration) {},
			Send: func(to cluster.NodeID, message []byte) { must.Succeed(t, sessions[to].Handle(message)) },
			Connect: func(id cluster.NodeID) {
				f.dials++
				sessions[id] = desk.NewSession(allowed[id], func(message []byte) { must.Succeed(t, r.Receive(id, message)) })
				f.After(0, func() { r.LinkUp(id) })
			},
		})
		r.Open()
		f.callers = append(f.callers, r)
	}
	f.Run(time.Millisecond)
	return f
}

func (f *field) newGateway(m *cluster.Map, id cluster.NodeID) Caller {
	var worked, freeAt time.Duration
	waiting := 0
	meter := gateway.NewMeter(func() (taken time.Duration) {
		taken, worked = worked, 0
		return taken
	})
	submit := func(call *coordinator.Call) {
		f.served[id]++
		worked += f.perCall
		waiting++
		if now := call.Begin(f.host); now >= freeAt {
			meter.Note(waiting, m, now)
			freeAt, waiting = now+time.Duration(waiting)*f.perCall, 0
		}
		f.After(time.Millisecond, func() {
			call.Outcome = answer.Stored
			call.NoteAnswered()
			call.Done()
		})
	}
	return Caller{MayWrite: true, MayHash: true, Memory: quota.New(8<<20, false).For(""), Submit: submit, Load: meter.Load}
}

// call sends at a rate for a time, and returns the nodes that served any.
func (f *field) call(rate float64, length time.Duration) []cluster.NodeID {
	f.served = map[cluster.NodeID]int{}
	like := f.prepare(true)
	for ends := f.host.Now() + length; f.host.Now() < ends; f.Run(time.Duration(f.random.ExpFloat64() * float64(time.Second) / rate)) {
		call := &coordinator.Call{Map: like.Map, Event: like.Event, Write: true, Timeout: time.Second, Done: func() {}}
		call.Begin(f.host)
		f.callers[f.random.IntN(len(f.callers))].Start(call)
	}
	return slices.Sorted(maps.Keys(f.served))
}

func TestCallersGatherOnAsFewGatewaysAsTheirLoadNeeds(t *testing.T) {
	for _, c := range []struct {
		zones, own string
		rate       float64
		want       []cluster.NodeID
	}{
		{"aaa", "", 3000, []cluster.NodeID{1, 2, 3}},
		{"aaaaaaaaa", "", 15_000, []cluster.NodeID{1}},
		{"aaaaaaaaa", "", 34_000, []cluster.NodeID{1, 4}},
		{"aaabbbccc", "", 3000, []cluster.NodeID{1, 5, 9}},
		{"aaabbbccc", "b", 3000, []cluster.NodeID{5}},
	} {
		f := newField(t, c.zones, c.own)
		f.call(c.rate, 4*time.Second)
		if got := f.call(c.rate, 2*time.Second); !slices.Equal(got, c.want) {
			t.Errorf("%+v: the nodes served %v", c, f.served)
		}
	}
}

func TestGatheredCallersSpreadInABurstWithoutADial(t *testing.T) {
	f := newField(t, "aaaaaaaaa", "")
	f.call(5000, 4*time.Second)
	dials := f.dials
	f.call(500_000, 10*time.Millisecond)
	if got := f.call(500_000, 20*time.Millisecond); len(got) != 5 || f.served[1] > 3000 || f.dials != dials {
		t.Errorf("after %d dials, the nodes served %v", f.dials-dials, f.served)
	}
}

func TestCallersTakeMoreGatewaysOnlyWhileThoseAreFull(t *testing.T) {
	f := newField(t, "abcabcabcabcabcabc", "")
	if f.call(300_000, time.Second/2); len(f.served) != 8 {
		t.Errorf("with time to spare, the nodes served %v", f.served)
	}
	f.perCall = 800 * time.Microsecond
	f.call(14_000, 2*time.Second)
	if f.call(14_000, time.Second); time.Duration(slices.Max(slices.Collect(maps.Values(f.served))))*f.perCall > time.Second {
		t.Errorf("one gateway has more calls than it has time for: %v", f.served)
	}
	f.call(1000, 12*time.Second)
	if got := f.call(1000, time.Second); len(got) != 3 {
		t.Errorf("afterwards the nodes served %v", f.served)
	}
}

func TestGatheredCallersAllMoveToTheNextGatewayWhenTheirsDies(t *testing.T) {
	f := newField(t, "aaaaaaaaa", "")
	f.call(5000, 4*time.Second)
	f.Run(time.Second)
	for _, caller := range f.callers {
		caller.LinkDown(1)
	}
	f.Run(time.Millisecond)
	if got := f.call(5000, time.Second); !slices.Equal(got, []cluster.NodeID{4}) {
		t.Errorf("the nodes served %v", f.served)
	}
}
