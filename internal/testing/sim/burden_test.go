package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
)

// These show that a healthy majority goes on answering, whatever one caller does or however far apart the nodes are.

// plainCall makes a call that the ledger knows nothing of, on keys of its own.
func (tr *traffic) plainCall(c *caller, n int, write bool, done func(*coordinator.Call)) {
	tr.plainCallWithin(time.Second, c, n, write, done)
}

func (tr *traffic) plainCallWithin(timeout time.Duration, c *caller, n int, write bool, done func(*coordinator.Call)) {
	b := new(event.Builder)
	for field := range uint8(keyFields) {
		b.SetIdentifier(field, tr.hash("plain", field, n))
	}
	b.SetInteger(amountField, 1)
	call := &coordinator.Call{Map: c.layout, Write: write, Groups: 1, Timeout: timeout}
	call.Event = b.Append(nil, tr.hasher, event.Head{ID: fmt.Sprint("plain", n), Time: tr.Wall(), Version: c.layout.Features.Version})
	call.Done = func() { done(call) }
	c.coordinator.Submit(call)
}

func ignore(*coordinator.Call) {}

// The loads are ones that the stream has room for, unless a quarter of a second of them reaches it at once.
func TestADeadCallersEventHoldsUpNoOtherWrites(t *testing.T) {
	t.Parallel()
	for _, load := range []deadCallerLoad{{1, 1, 15}, {3, 1, 5}, {3, 16, 15}, {3, 16, 120}} {
		if failed := load.run(t, 1); failed > 0 {
			t.Errorf("with %+v, %d writes weren't stored", load, failed)
		}
	}
}

// Here four entries fill a shard's budget. On about one seed in thirty they are committed together, whether a caller has died or not.
// Writes that wait behind a dead caller's do that on every seed.
func TestADeadCallerLeavesNodesAtTheirLimitStoringAllWrites(t *testing.T) {
	t.Parallel()
	const seeds, mostUnlucky = 12, 3
	var failed []int
	for seed := range uint64(seeds) {
		if n := (deadCallerLoad{3, 1, 5}).run(t, seed+1); n > 0 {
			failed = append(failed, n)
		}
	}
	if len(failed) > mostUnlucky {
		t.Errorf("on %d of %d seeds, so many writes weren't stored: %v", len(failed), seeds, failed)
	}
}

type deadCallerLoad struct{ shards, memoryMiB, eachMillisecond int }

// run kills a caller that has writes under way, and returns how many of another's are then not stored.
func (c deadCallerLoad) run(t *testing.T, seed uint64) (failed int) {
	w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 3, Shards: c.shards, Memory: int64(c.memoryMiB) << 20})
	for n := range 8 { // some have keys on two shards, and are never confirmed
		w.traffic.plainCall(w.reader, -1-n, true, ignore)
	}
	w.reader.coordinator.Flush()
	w.reader.host.Kill()
	events, outcomes := 600*c.eachMillisecond, map[answer.Outcome]int{}
	for n := range events {
		w.traffic.plainCall(w.callers[0], n, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
		if n%c.eachMillisecond == 0 {
			w.Run(time.Millisecond)
		}
	}
	w.Run(time.Second)
	return events - outcomes[answer.Stored]
}

// No peer lists that caller's frames, so none is ever covered.
func TestACallerThatReachesOneReplicaCrowdsOutNobody(t *testing.T) {
	t.Parallel()
	s, a, b, _ := newCoverStage(t)
	s.network.hindered = nil
	defer kill(b)()
	for range 20 { // since one caller's window would hold back the rest
		stray := s.freshCaller()
		stray.reachOnly(a)
		for n := range 2000 {
			s.traffic.plainCall(stray, n, false, ignore)
			stray.coordinator.Flush()
			if n%200 == 0 {
				s.Run(time.Millisecond)
			}
		}
		s.Run(time.Millisecond)
		stray.host.Kill()
	}
	s.Run(10 * time.Millisecond)
	s.mustBeOK(t, s.attempt(now(s.leader), now(a)), promptly)
}

// These frames are far too few to reach the bound on their number.
func TestUncoveredAnswersAreGivenUpOnceTheyTakeTooMuchMemory(t *testing.T) {
	t.Parallel()
	const callers, each, bytesOfEach = 100, 2000, 80 // as many as a window lets through
	s, a, b, _ := newCoverStage(t)
	s.network.hindered = nil
	defer kill(b)()
	for range callers {
		stray := s.freshCaller()
		stray.reachOnly(a)
		for n := range each {
			if s.traffic.plainCall(stray, n, false, ignore); n%1000 == 0 {
				s.Run(time.Millisecond)
			}
		}
		s.Run(3 * time.Millisecond)
		stray.host.Kill()
	}
	traffic := a.node.Traffic()
	if open := callers*each - traffic.Latencies.Calls(); open*bytesOfEach > 9<<20 {
		t.Errorf("%d reads wait for a cover, and take well over 8 MiB", open)
	}
	s.mustBeOK(t, s.attempt(now(s.leader), now(a)), promptly)
}

// A query is repeated long before it can be answered. The starts that follow must not set off more, each of which waits for the log.
func TestStreamsSettleBetweenDistantNodes(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.mute(a)
	s.mute(b)
	mend := s.mute(s.leader)
	const oneWay = 40 * time.Millisecond
	s.network.hinderKind(hindrance{kind: noticeMessage, delay: oneWay})
	s.network.hinderKind(hindrance{kind: queryMessage, delay: oneWay})
	s.network.hinderKind(hindrance{kind: raftMessage, delay: 2 * oneWay})
	var slowest time.Duration
	send := func(count int) {
		for range count {
			began := s.Now()
			s.traffic.plainCall(s.callers[0], s.rng.Int(), true, func(*coordinator.Call) { slowest = max(slowest, s.Now()-began) })
			s.Run(25 * time.Millisecond)
		}
	}
	send(1)
	mend()
	send(80)
	slowest = 0
	if send(80); slowest > oneWay+5*time.Millisecond {
		t.Errorf("two seconds after a break, a call took %v", slowest)
	}
}

func TestALostNoticeIsMissedThoughNoneFollows(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	s.mute(b)
	read := s.ask(late(a, 2*time.Millisecond), now(b))
	s.Run(500 * time.Microsecond)
	s.ask(now(a)) // b hears this notice after the read has begun
	s.Run(time.Millisecond)
	mend := s.mute(a)
	s.Run(time.Millisecond)
	mend()
	s.mustBeOK(t, read, promptly)
}
