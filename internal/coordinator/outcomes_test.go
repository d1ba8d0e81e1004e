package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/transport/wire"
)

// timeout allows one retry, and ends before a silent node counts as unreachable.
const timeout = 600 * time.Millisecond

// A shard is a coordinator with one call, and three replicas that the test plays. Node n holds seat n-1.
type shard struct {
	*simhost.Scheduler
	t           *testing.T
	coordinator *coordinator.Coordinator
	call        coordinator.Call
	done        bool
	mapVersion  uint64          // of the latest request
	frames      [4][]wire.Frame // by node
	declines    [4]wire.Refusal // what each answers every frame with
}

func newShard(t *testing.T) *shard {
	t.Helper()
	defs, err := feature.New([]feature.Field{{Name: "card", Type: feature.Key}},
		[]*feature.Feature{{Name: "n", Events: []string{"auth"}, By: []string{"card"}, Window: feature.Minute, Bucket: feature.Second}},
		feature.DefaultIDMemory)
	if err != nil {
		t.Fatal(err)
	}
	s := &shard{Scheduler: simhost.New(1), t: t}
	hasher, h := event.NewHasher([]byte("secret")), s.NewHost()
	layout, err := cluster.NewMap("test", hasher.Fingerprint(), []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}, 3, 1, defs)
	if err != nil {
		t.Fatal(err)
	}
	s.coordinator = coordinator.New(coordinator.Config{Host: h, Map: layout, Send: s.take, Wake: func() { h.After(0, s.coordinator.Flush) }})
	var b event.Builder
	b.SetIdentifier(0, hasher.Identifier([]byte("card")))
	s.call.Event = b.Append(nil, hasher, event.Head{ID: "id", Time: h.Wall(), Version: layout.Features.Version})
	s.call.Map, s.call.Write, s.call.Groups, s.call.Timeout, s.call.Done = layout, true, 1, timeout, func() { s.done = true }
	return s
}

func (s *shard) take(to cluster.NodeID, message []byte) {
	in := codec.NewReader(message)
	for s.mapVersion = wire.ReadRequestHead(&in).MapVersion; in.Len() > 0; {
		var f wire.Frame
		f.Read(&in)
		if s.frames[to] = append(s.frames[to], f); s.declines[to] != wire.NotRefused {
			s.After(0, func() { s.deliver(to, wire.Reply{Number: f.ID.Number, Refusal: s.declines[to]}) })
		}
	}
}

func (s *shard) submit() *shard {
	s.coordinator.Submit(&s.call)
	s.Run(time.Millisecond)
	return s
}

func (s *shard) deliver(from cluster.NodeID, reply wire.Reply) {
	if err := s.coordinator.Receive(from, reply.Append(nil)); err != nil {
		s.t.Error(err)
	}
}

// reply answers a node's latest frame.
func (s *shard) reply(from cluster.NodeID, reply wire.Reply) {
	reply.Number = s.frames[from][len(s.frames[from])-1].ID.Number
	s.deliver(from, reply)
	s.Run(time.Millisecond)
}

// voice is that of a node which knows that some others have been replaced.
func voice(node cluster.NodeID, replaced ...cluster.NodeID) wire.Voice {
	v := wire.Voice{Seat: uint8(node - 1), Seats: 3}
	for _, other := range replaced {
		v.Known[other-1]++
	}
	return v
}

func (s *shard) synced(node cluster.NodeID, replaced ...cluster.NodeID) {
	s.reply(node, wire.Reply{Synced: true, Voice: voice(node, replaced...)})
}

func (s *shard) covered(node, by cluster.NodeID, count int64) {
	reply := wire.Reply{Values: new(wire.Figures).Append(nil, []int64{count})}
	reply.Cover.Find(voice(node), []wire.Voice{voice(by)})
	s.reply(node, reply)
}

func (s *shard) expectOpen() {
	s.t.Helper()
	if s.done {
		s.t.Fatalf("the call ended as %q, with %+v", s.call.Outcome, s.call.Values.At(0))
	}
}

func (s *shard) expect(outcome answer.Outcome, want answer.Value) (age time.Duration) {
	s.t.Helper()
	s.RunUntil(func() bool { return s.done }, timeout)
	got := s.call.Values.At(0)
	if age, got.Age = got.Age, 0; !s.done || s.call.Outcome != outcome || got != want {
		s.t.Errorf("got %q with %+v (done: %v), want %q with %+v", s.call.Outcome, got, s.done, outcome, want)
	}
	return age
}

func ok(count int64) answer.Value { return answer.Value{Status: answer.OK, Value: count} }

func stale(count int64) answer.Value {
	return answer.Value{Status: answer.Stale, Value: count, Reason: answer.Timeout}
}

func unavailable(reason answer.Reason) answer.Value {
	return answer.Value{Status: answer.Unavailable, Reason: reason}
}

func TestAWriteNeedsAMajoritysSyncsAndCoveredValues(t *testing.T) {
	s := newShard(t).submit()
	s.covered(1, 2, 7)
	s.synced(1)
	s.expectOpen()
	s.synced(3)
	s.expect(answer.Stored, ok(7))
}

func TestAReadNeedsOnlyCoveredValues(t *testing.T) {
	s := newShard(t)
	s.call.Write = false
	s.submit().covered(2, 3, 7)
	s.expect("", ok(7))
}

func TestAFigureThatIsUnsureHasNoValue(t *testing.T) {
	s := newShard(t)
	s.call.Write = false
	reply := wire.Reply{Values: (&wire.Figures{Unsure: 1}).Append(nil, []int64{0})}
	reply.Cover.Find(voice(2), []wire.Voice{voice(3)})
	s.submit().reply(2, reply)
	s.expect("", unavailable(answer.Correcting))
}

func TestAReplacedReplicasSyncCountsForNothing(t *testing.T) {
	s := newShard(t).submit()
	s.synced(1)
	s.synced(2, 1)
	s.covered(2, 3, 7)
	s.expect(answer.Unknown, stale(7))
}

func TestAWritesValuesNeedAMajorityThatOutdatesNoneOfTheirCover(t *testing.T) {
	s := newShard(t).submit()
	s.covered(1, 2, 7)
	s.synced(1)
	s.synced(3, 2)
	s.expectOpen()
	s.covered(3, 1, 8)
	s.expect(answer.Stored, ok(8))
}

func TestAStrictWriteIsReadInASecondFrame(t *testing.T) {
	s := newShard(t)
	s.call.Strict = true
	s.submit()
	for count := range int64(2) {
		s.expectOpen()
		s.covered(1, 2, count)
		s.synced(1)
		s.synced(2)
	}
	s.expect(answer.Stored, ok(1))
}

func TestAStoredWriteWithoutValuesIsUnknownUnlessItIsADuplicate(t *testing.T) {
	for duplicate, outcome := range map[bool]answer.Outcome{false: answer.Unknown, true: answer.Stored} {
		s := newShard(t).submit()
		s.synced(1)
		s.synced(2)
		s.reply(1, wire.Reply{Age: time.Second, Values: (&wire.Figures{Duplicate: duplicate}).Append(nil, []int64{7})})
		if s.expect(outcome, stale(7)); s.call.Duplicate != duplicate {
			t.Errorf("duplicate: %v", s.call.Duplicate)
		}
	}
}

func TestAStaleAgeIncludesTheWait(t *testing.T) {
	s := newShard(t).submit()
	s.reply(1, wire.Reply{Age: time.Minute, Values: new(wire.Figures).Append(nil, []int64{7})})
	if age := s.expect(answer.Unknown, stale(7)); age < time.Minute+timeout {
		t.Errorf("the age is %v", age)
	}
}

func TestAWriteIsRefusedOnlyIfEverySendWasDeclined(t *testing.T) {
	const full = wire.DiskFailure
	s := newShard(t)
	s.declines = [4]wire.Refusal{1: full, full, full}
	s.submit().expect(answer.Refused, unavailable(answer.DiskFailure))

	s = newShard(t)
	s.declines = [4]wire.Refusal{1: full, full}
	s.submit().declines[3] = full // for all but the first frame
	s.expect(answer.Unknown, unavailable(answer.DiskFailure))
}

func TestOverloadEndsACallAtOnce(t *testing.T) {
	s := newShard(t)
	s.declines = [4]wire.Refusal{1: wire.Overloaded, wire.Overloaded, wire.Overloaded}
	if s.submit().expect(answer.Refused, unavailable(answer.Overloaded)); len(s.frames[1]) != 1 {
		t.Errorf("it sent %d frames", len(s.frames[1]))
	}
}

func TestAMinorityIsSentNothingToStore(t *testing.T) {
	s := newShard(t)
	s.coordinator.LinkDown(2)
	s.coordinator.LinkDown(3)
	s.submit().expect(answer.Refused, unavailable(answer.NoMajority))
	for _, f := range s.frames[1] {
		if f.Kind != wire.Score {
			t.Errorf("it sent %+v", f)
		}
	}
}

func TestAnUnansweredWriteIsSentAgainInANewFrame(t *testing.T) {
	s := newShard(t).submit()
	if !s.RunUntil(func() bool { return len(s.frames[3]) == 2 }, timeout) || s.frames[3][0].ID == s.frames[3][1].ID {
		t.Fatalf("it sent %+v", s.frames[3])
	}
	s.synced(2)
	s.synced(3)
	s.covered(3, 2, 7)
	s.expect(answer.Stored, ok(7))
}

func TestClosingLeavesASentWriteUnknown(t *testing.T) {
	s := newShard(t).submit()
	s.coordinator.Close()
	s.expect(answer.Unknown, unavailable(answer.Timeout))
}

func TestValuesOfNoRowOrGroupAreAnError(t *testing.T) {
	for _, figures := range []wire.Figures{{Row: 1}, {Slot: 1}} {
		s := newShard(t).submit()
		reply := wire.Reply{Number: s.frames[1][0].ID.Number, Age: 1, Values: figures.Append(nil, []int64{7})}
		if s.coordinator.Receive(1, reply.Append(nil)) == nil {
			t.Errorf("%+v was taken", figures)
		}
	}
}

// Replicas check the rows of a request with an older map against the erasures that it may lack.
func TestAFrameThatWasMadeBeforeAnErasureLeavesUnderTheFormerMap(t *testing.T) {
	s := newShard(t)
	next := s.call.Map.Next()
	next.SetTombstones(next.Tombstones.With(event.Tombstone{At: 1}.Append(nil)))
	s.coordinator.Submit(&s.call)
	s.coordinator.SetMap(next)
	if s.Run(time.Millisecond); len(s.frames[1]) != 1 || s.mapVersion != s.call.Map.Version {
		t.Errorf("%d frames left, under map %d", len(s.frames[1]), s.mapVersion)
	}
}
