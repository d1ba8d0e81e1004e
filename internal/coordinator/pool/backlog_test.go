package pool

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/testing/must"
)

// A stream is calls of one kind that come every millisecond.
type stream struct {
	caller   int
	shards   []cluster.ShardID // the first is their home
	timeout  time.Duration
	arriving int

	sent, refused int
	longestWait   time.Duration
}

// A scene is a queue before two shards, each of which answers some calls every so often.
type scene struct {
	queue
	streams []*stream
	answers [2]int
	every   [2]time.Duration

	waitingFor [2][]*coordinator.Call
	counts     map[route]int
	lacking    map[*coordinator.Call]int
	mostHeld   int
}

// callTo returns a call that has begun, and needs those shards in that order.
func callTo(t *testing.T, shards []cluster.ShardID) *coordinator.Call {
	t.Helper()
	layout := must.Get(cluster.NewMap("test", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 2, featurefile.Reference()))
	hasher, h := event.NewHasher(nil), simhost.New(1).NewHost()
	for key := range byte(255) {
		var b event.Builder
		for field := range uint8(2) {
			b.SetIdentifier(field, hasher.Identifier([]byte{field, key}))
		}
		call := &coordinator.Call{Map: layout, Write: true, Event: b.Append(nil, hasher, event.Head{ID: "id", Version: layout.Features.Version})}
		if call.Begin(h); slices.Equal(slices.Collect(call.Shards), shards) {
			return call
		}
	}
	t.Fatalf("no event needs the shards %v", shards)
	return nil
}

func (s *scene) play(t *testing.T, span time.Duration) {
	t.Helper()
	s.counts, s.lacking, s.window.size = map[route]int{}, map[*coordinator.Call]int{}, leastWindow
	s.backlog.inFlight = func(r route) int { return s.counts[r] }
	var models []*coordinator.Call
	for _, each := range s.streams {
		models = append(models, callTo(t, each.shards))
	}
	origin, came := map[*coordinator.Call]*stream{}, map[*coordinator.Call]time.Duration{}
	for now := time.Second; now < time.Second+span; now += time.Millisecond {
		for i, each := range s.streams {
			for range each.arriving {
				call := *models[i]
				call.Caller, call.Timeout, origin[&call], came[&call] = each.caller, each.timeout, each, now
				s.add(&call, now)
			}
		}
		s.answer(now)
		refused := s.expire(now)
		for more := true; more; {
			var calls []*coordinator.Call
			calls, more = s.take(leastWindow-len(s.lacking), leastBatch, now)
			for _, call := range calls {
				s.send(call)
				origin[call].sent++
				origin[call].longestWait = max(origin[call].longestWait, now-came[call])
			}
		}
		for _, call := range s.backlog.shed(refused, now) {
			origin[call].refused++
		}
	}
	if s.mostHeld > 2*leastWindow {
		t.Errorf("%d calls were in flight", s.mostHeld)
	}
}

func (s *scene) send(call *coordinator.Call) {
	for shard := range call.Shards {
		s.waitingFor[shard] = append(s.waitingFor[shard], call)
		s.counts[route{call.Caller, shard}]++
		s.lacking[call]++
	}
	s.mostHeld = max(s.mostHeld, len(s.lacking))
}

func (s *scene) answer(now time.Duration) {
	for shard, calls := range s.waitingFor {
		if now%s.every[shard] != 0 {
			continue
		}
		count := min(len(calls), s.answers[shard])
		for _, call := range calls[:count] {
			s.counts[route{call.Caller, cluster.ShardID(shard)}]--
			if s.lacking[call]--; s.lacking[call] == 0 {
				delete(s.lacking, call)
			}
		}
		s.waitingFor[shard] = calls[count:]
	}
}

var (
	first, second = []cluster.ShardID{0}, []cluster.ShardID{1}
	bothShards    = []cluster.ShardID{0, 1}
)

func TestOneCallersFloodGetsNoOtherCallersCallRefused(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{30 * time.Millisecond, coordinator.Hurry, 2 * time.Second, time.Minute} {
		flood := &stream{caller: 1, shards: bothShards, timeout: timeout, arriving: 100}
		other := &stream{caller: 2, shards: bothShards, timeout: 30 * time.Millisecond, arriving: 1}
		s := scene{streams: []*stream{flood, other}, answers: [2]int{500, 500}, every: [2]time.Duration{50 * time.Millisecond, 50 * time.Millisecond}}
		if s.play(t, 2*time.Second); other.sent != 2000 || other.longestWait > 0 || flood.refused == 0 || flood.sent < 15_000 {
			t.Errorf("the flood is %+v, and the other caller %+v", *flood, *other)
		}
	}
}

func TestTwoFloodsGetEqualShares(t *testing.T) {
	t.Parallel()
	large := &stream{caller: 1, shards: first, timeout: coordinator.Hurry, arriving: 100}
	small := &stream{caller: 2, shards: first, timeout: coordinator.Hurry, arriving: 20}
	s := scene{streams: []*stream{large, small}, answers: [2]int{20}, every: [2]time.Duration{time.Millisecond, time.Millisecond}}
	if s.play(t, 2*time.Second); small.sent < large.sent*9/10 {
		t.Errorf("the floods are %+v and %+v", *large, *small)
	}
}

func TestCallsThatWaitForASlowShardGetNoOtherShardsCallRefused(t *testing.T) {
	t.Parallel()
	for _, shards := range [][]cluster.ShardID{second, bothShards} {
		slow := &stream{shards: shards, timeout: coordinator.Hurry, arriving: 10}
		healthy := &stream{shards: first, timeout: 30 * time.Millisecond, arriving: 20}
		s := scene{streams: []*stream{slow, healthy}, answers: [2]int{1000, 100}, every: [2]time.Duration{time.Millisecond, 600 * time.Millisecond}}
		if s.play(t, 2*time.Second); healthy.sent != 40_000 || healthy.longestWait > 0 || slow.refused == 0 {
			t.Errorf("the slow shard's calls are %+v, and the others %+v", *slow, *healthy)
		}
	}
}
