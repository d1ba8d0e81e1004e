package coordinator_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

var allOverloaded = [4]wire.Refusal{1: wire.Overloaded, wire.Overloaded, wire.Overloaded}

// another submits a copy of the shard's call, in a frame of its own.
func (s *shard) another() {
	call := &coordinator.Call{Map: s.call.Map, Event: s.call.Event, Write: true, Timeout: timeout, Done: func() {}}
	s.coordinator.Submit(call)
	s.Run(100 * time.Microsecond)
}

func (s *shard) answerLatest() {
	s.synced(1)
	s.synced(2)
	s.covered(1, 2, 7)
}

func TestACallWithTimeToSpareWaitsOutOverload(t *testing.T) {
	s := newShard(t)
	s.call.Timeout, s.declines = 5*time.Second, allOverloaded
	s.submit().Run(3500 * time.Millisecond)
	s.expectOpen()
	sent := len(s.frames[1])
	s.declines = [4]wire.Refusal{}
	s.RunUntil(func() bool { return len(s.frames[1]) > sent }, time.Second)
	s.answerLatest()
	s.expect(answer.Stored, ok(7))
}

func TestACallIsRefusedThoughOneReplicaDeclinesLater(t *testing.T) {
	s := newShard(t)
	s.declines = [4]wire.Refusal{1: wire.Overloaded, wire.Overloaded}
	s.submit().Run(10 * time.Millisecond)
	s.reply(3, wire.Reply{Refusal: wire.Overloaded})
	s.expect(answer.Refused, unavailable(answer.Overloaded))
}

func TestOnlyProbesGoToAnOverloadedShardUntilOneIsStored(t *testing.T) {
	s := newShard(t)
	s.declines = allOverloaded
	for range 1000 {
		s.another()
	}
	if sent := len(s.frames[1]); sent < 10 || sent > 30 {
		t.Fatalf("%d writes were sent in 100 ms", sent)
	}
	s.declines = [4]wire.Refusal{}
	s.Run(20 * time.Millisecond) // until no earlier call waits to be the next probe
	s.another()
	s.answerLatest()
	s.frames[1] = nil
	for range 10 {
		s.another()
	}
	if len(s.frames[1]) != 10 {
		t.Errorf("%d of 10 writes were sent after one was stored", len(s.frames[1]))
	}
}

func TestACallThatHasWaitedForRoomHeedsATombstoneThatCameMeanwhile(t *testing.T) {
	s := newShard(t)
	s.declines = allOverloaded
	s.another()
	s.call.Timeout, s.declines, s.frames[1] = 5*time.Second, [4]wire.Refusal{}, nil
	s.submit()
	next, card := *s.call.Map, event.NewHasher([]byte("secret")).Identifier([]byte("card"))
	next.Version++
	next.SetTombstones(next.Tombstones.With(event.Tombstone{Mark: event.Marker{}.Mark(card), At: s.call.AsOf - 1}.Append(nil)))
	s.coordinator.SetMap(&next)
	if s.Run(10 * time.Millisecond); len(s.frames[1]) != 1 || s.frames[1][0].Kind != wire.Recall {
		t.Errorf("it sent %+v", s.frames[1])
	}
}

func TestManySlowCallsAreSentAgainOnlyOnceTheyAreOvertaken(t *testing.T) {
	const calls = 200
	s := newShard(t)
	for range calls {
		s.another()
	}
	if s.Run(430 * time.Millisecond); len(s.frames[1]) != calls+1 {
		t.Fatalf("%d calls that were only slow took %d frames", calls, len(s.frames[1]))
	}
	s.answerLatest()
	if s.Run(100 * time.Millisecond); len(s.frames[1]) == calls+1 {
		t.Error("calls whose frames were lost weren't sent again")
	}
}

func TestWritesThatAShardCannotStoreDoNotPileUpThoughItAnswersReads(t *testing.T) {
	s := newShard(t)
	var last *coordinator.Call
	open := 0
	for range 500 {
		s.declines = [4]wire.Refusal{1: wire.DiskFailure, wire.DiskFailure, wire.DiskFailure}
		write := &coordinator.Call{Map: s.call.Map, Event: s.call.Event, Write: true, Timeout: time.Second}
		write.Done = func() { open, last = open-1, write }
		open++
		s.coordinator.Submit(write)
		s.Run(time.Millisecond)
		s.coordinator.Submit(&coordinator.Call{Map: s.call.Map, Event: s.call.Event, Groups: 1, Timeout: time.Second, Done: func() {}})
		s.declines = [4]wire.Refusal{}
		s.coordinator.Flush()
		s.covered(1, 2, 7)
	}
	if last == nil || open > 150 || last.Values.At(0).Reason != answer.DiskFailure {
		t.Errorf("%d writes are in flight, and the last to end was %+v", open, last)
	}
}
