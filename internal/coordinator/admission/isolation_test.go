package admission

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A stream is calls of one kind that come every millisecond.
type stream struct {
	caller   int
	shards   []cluster.ShardID
	timeout  time.Duration
	arriving int

	sent, refused int
	longestWait   time.Duration
}

// A scene is a gate before two shards, each of which answers some calls every so often.
type scene struct {
	streams []*stream
	answers [2]int
	every   [2]time.Duration
}

// play runs the scene for two seconds.
func (s *scene) play(t *testing.T) {
	t.Helper()
	var waitingFor [2][]Route
	for g := newTestGate(); g.now < 3*time.Second; g.now += time.Millisecond {
		for _, each := range s.streams {
			each.offer(g)
		}
		for shard, routes := range waitingFor {
			if g.now%s.every[shard] == 0 {
				count := min(len(routes), s.answers[shard])
				for _, r := range routes[:count] {
					g.Flow(r).Leave()
				}
				waitingFor[shard] = routes[count:]
			}
		}
		g.Advance(g.now)
		g.Tick(g.now)
		for _, c := range g.sent {
			c.stream.sent, c.stream.longestWait = c.stream.sent+1, max(c.stream.longestWait, g.now-c.came)
			for _, r := range c.routes {
				waitingFor[r.Shard] = append(waitingFor[r.Shard], r)
				if held := g.Flow(r).InFlight(); held > 2*usualWindow {
					t.Fatalf("%d calls were in flight", held)
				}
			}
		}
		for _, c := range g.refused {
			c.stream.refused++
		}
		g.sent, g.refused = nil, nil
	}
}

func (s *stream) offer(g *testGate) {
	var routes []Route
	for _, shard := range s.shards {
		routes = append(routes, Route{Caller: s.caller, Shard: shard})
	}
	for range s.arriving {
		g.Offer(&call{routes: routes, stream: s, came: g.now}, Ticket{Caller: s.caller, Timeout: s.timeout, Deadline: g.now + s.timeout}, g.now)
	}
}

var (
	first, second = []cluster.ShardID{0}, []cluster.ShardID{1}
	bothShards    = []cluster.ShardID{0, 1}
)

func TestOneCallersFloodGetsNoOtherCallersCallRefused(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{30 * time.Millisecond, Hurry, 2 * time.Second, time.Minute} {
		flood := &stream{caller: 1, shards: bothShards, timeout: timeout, arriving: 100}
		other := &stream{caller: 2, shards: bothShards, timeout: 30 * time.Millisecond, arriving: 1}
		s := scene{streams: []*stream{flood, other}, answers: [2]int{500, 500}, every: [2]time.Duration{50 * time.Millisecond, 50 * time.Millisecond}}
		if s.play(t); other.sent != 2000 || other.longestWait > 0 || flood.refused == 0 || flood.sent < 15_000 {
			t.Errorf("the flood is %+v, and the other caller %+v", *flood, *other)
		}
	}
}

func TestTwoFloodsGetEqualShares(t *testing.T) {
	t.Parallel()
	large := &stream{caller: 1, shards: first, timeout: Hurry, arriving: 100}
	small := &stream{caller: 2, shards: first, timeout: Hurry, arriving: 20}
	s := scene{streams: []*stream{large, small}, answers: [2]int{20}, every: [2]time.Duration{time.Millisecond, time.Millisecond}}
	if s.play(t); small.sent < large.sent*9/10 {
		t.Errorf("the floods are %+v and %+v", *large, *small)
	}
}

func TestCallsThatWaitForASlowShardGetNoOtherShardsCallRefused(t *testing.T) {
	t.Parallel()
	for _, shards := range [][]cluster.ShardID{second, bothShards} {
		slow := &stream{shards: shards, timeout: Hurry, arriving: 10}
		healthy := &stream{shards: first, timeout: 30 * time.Millisecond, arriving: 20}
		s := scene{streams: []*stream{slow, healthy}, answers: [2]int{1000, 100}, every: [2]time.Duration{time.Millisecond, 600 * time.Millisecond}}
		if s.play(t); healthy.sent != 40_000 || healthy.longestWait > 0 || slow.refused == 0 {
			t.Errorf("the slow shard's calls are %+v, and the others %+v", *slow, *healthy)
		}
	}
}

func TestACallThatNeedsTwoFullShardsGetsItsTurn(t *testing.T) {
	t.Parallel()
	both := &stream{shards: bothShards, timeout: time.Minute, arriving: 1}
	streams := []*stream{{shards: first, timeout: Hurry, arriving: 100}, {shards: second, timeout: Hurry, arriving: 100}, both}
	s := scene{streams: streams, answers: [2]int{20, 20}, every: [2]time.Duration{time.Millisecond, time.Millisecond}}
	if s.play(t); both.sent < 1990 {
		t.Errorf("the calls for both shards are %+v", *both)
	}
}
