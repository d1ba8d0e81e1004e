package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// These stage the rules of frames, notices and cover, as rules_test.go does those of membership.

// promptly is far less than it takes a coordinator to ask again, or a follower to push.
const promptly = 100 * time.Millisecond

// start sends a request to some nodes at once, and to others late. Each request needs a caller of its own.
func (s *stage) start(r *request, b *event.Builder, head event.Head, to ...route) *pending {
	s.Run(time.Microsecond) // so that it begins after the last has ended
	p := &pending{request: r, caller: s.freshCaller()}
	p.caller.avoids = ^uint64(0)
	for _, each := range to {
		p.caller.avoids &^= 1 << each.id
		if conn := p.caller.connections[each.id-1]; conn != nil {
			conn.sentAt = s.Now() + each.delay
		}
	}
	s.traffic.submit(p.caller, r, b, head, func(*request) { p.done = true })
	p.caller.coordinator.Flush()
	return p
}

func (s *stage) freshCaller() *caller {
	c := newCaller(s.world)
	c.beside = 0
	c.learnMap()
	return c
}

func (c *caller) learnMap() {
	c.coordinator.SetMap(c.w.newestMap())
	c.mapChanged(c.w.newestMap())
}

type route struct {
	*machine
	delay time.Duration
}

func now(m *machine) route                   { return route{m, 0} }
func late(m *machine, d time.Duration) route { return route{m, d} }

type pending struct {
	*request
	caller *caller
	done   bool
}

// newAttempt makes an event on the keys that all of a stage's share.
func (s *stage) newAttempt() *request {
	s.ledger.someGroup()
	g, a := s.ledger.newAttempt()
	a.keys = [keyFields]int{}
	return (&request{group: g, attempt: a}).again()
}

// again makes another call with the same event.
func (r *request) again() *request {
	next := &request{group: r.group, attempt: r.attempt}
	next.Write = true
	return next
}

func (s *stage) sendAttempt(r *request, to ...route) *pending {
	b, head := s.traffic.describe(r, r.attempt.time)
	return s.start(r, b, head, to...)
}

func (s *stage) attempt(to ...route) *pending { return s.sendAttempt(s.newAttempt(), to...) }

func (s *stage) ask(to ...route) *pending {
	return s.start(&request{group: s.ledger.someGroup()}, new(event.Builder), event.Head{}, to...)
}

// mustBeOK waits for an exact answer, which the ledger checks.
func (s *stage) mustBeOK(t *testing.T, p *pending, within time.Duration) {
	t.Helper()
	if !s.RunUntil(func() bool { return p.done }, within) {
		t.Fatalf("at %v a request is unanswered after %v", s.Now(), within)
	}
	if v := p.Values.At(spend); v.Status != answer.OK || p.Write && p.Outcome != answer.Stored {
		t.Fatalf("at %v a request was %q, with %+v", s.Now(), p.Outcome, v)
	}
}

// newCoverStage has three nodes whose streams have started. The leader can fetch only once it is let.
func newCoverStage(t *testing.T) (s *stage, a, b *machine, letFetch func()) {
	t.Helper()
	s = newStageOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1})
	s.Run(time.Second)
	s.network.hindered = nil
	s.network.hinderKind(hindrance{kind: pushMessage})
	return s, s.followers[0], s.followers[1], s.network.hinderKind(hindrance{kind: fetchMessage})
}

// useKeysOf gives the first group only keys that some replicas all count. It comes before any event.
func (s *stage) useKeysOf(machines ...*machine) {
	layout := s.newestMap()
	leaves := func(key int) bool {
		var b event.Builder
		var e event.Event
		s.traffic.setKeys(&request{group: new(group), keys: [keyFields]int{key, key}}, &b)
		_ = e.Decode(b.Append(nil, s.hasher, event.Head{})) // it is a builder's
		return slices.ContainsFunc(machines, func(m *machine) bool {
			seat := inline.Seat{Number: slices.Index(layout.Shards[0].Seats, m.id), Of: s.Seats}
			return slices.ContainsFunc(layout.Features.Groups, func(g *feature.Group) bool { return seat.Leaves(g.Key(&e)) })
		})
	}
	for leaves(0) || leaves(1) {
		s.traffic.firstKey++
	}
}

// mute loses a node's notices. Of two nodes, only that one can then be covered, so the values are its own. It must count their keys.
func (s *stage) mute(m *machine) (undo func()) {
	return s.network.hinderKind(hindrance{from: m, kind: noticeMessage})
}

func TestRuleValuesWaitForWhatAPeerHeldBefore(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.useKeysOf(s.leader)
	s.mustBeOK(t, s.attempt(now(a), now(b)), promptly)
	s.mute(s.leader)
	read := s.ask(now(s.leader), late(a, time.Millisecond))
	s.Run(promptly)
	letFetch()
	s.mustBeOK(t, read, promptly)
}

func TestRuleADuplicateIsFoundOnAPeer(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.useKeysOf(s.leader)
	first := s.attempt(now(a), now(b))
	s.mustBeOK(t, first, promptly)
	s.mute(s.leader)
	second := s.sendAttempt(first.again(), now(s.leader), now(a))
	s.Run(2500 * time.Microsecond)
	second.caller.connections[a.id-1].jammed = true // after its SYNCED, and before its stale values tell of the duplicate
	letFetch()
	s.mustBeOK(t, second, promptly)
}

func TestRuleAnyReplicaSendsValues(t *testing.T) {
	s, _, _, _ := newCoverStage(t)
	for i, m := range s.machines {
		s.useKeysOf(m)
		unmute := s.mute(m)
		s.mustBeOK(t, s.ask(now(m), now(s.machines[(i+1)%3])), promptly)
		unmute()
	}
}

func TestRuleAListedReadIsNotAwaited(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	s.ask(now(a))
	s.Run(time.Millisecond)
	s.mustBeOK(t, s.ask(now(a), now(b)), promptly)
	s.mute(b)
	s.mustBeOK(t, s.ask(now(a), now(b)), promptly)
}

// fetchOnly lets one node fetch, and only from one other.
func (s *stage) fetchOnly(by, from *machine) {
	for _, m := range s.machines {
		for _, other := range s.machines {
			if m != by || other != from {
				s.network.hinderKind(hindrance{from: m, to: other, kind: fetchMessage})
			}
		}
	}
}

func TestRuleAFetchedFrameIsListed(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.useKeysOf(s.leader)
	letFetch()
	s.fetchOnly(b, a)
	write := s.attempt(now(a), late(b, 20*time.Millisecond))
	s.mute(s.leader)
	s.mustBeOK(t, write, promptly)
	s.ask(now(s.leader), now(b))
	s.Run(promptly)
}

func TestRuleSyncedFollowsTheSyncThoughTheFrameWasFetched(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		s, a, b, letFetch := newCoverStage(t)
		letFetch()
		s.fetchOnly(b, a)
		resume := hangDisk(b)
		write := s.attempt(now(a), late(b, delay))
		if s.Run(promptly); write.done {
			t.Errorf("an event that one disk has was %s", write.Outcome)
		}
		resume()
		s.mustBeOK(t, write, promptly)
	}
}

// storeByTheLog has an event acknowledged by the leader, and by a follower that has applied it and can't save that.
func (s *stage) storeByTheLog(t *testing.T, follower *machine) {
	t.Helper()
	const logged = 250 * time.Millisecond
	applied := func() uint64 { return follower.node.Replica(0).Status().Applied }
	before, write := applied(), s.attempt(now(s.leader), late(follower, logged))
	s.RunUntil(func() bool { return applied() > before }, logged)
	atEnd(t, hangDisk(follower))
	s.mustBeOK(t, write, logged)
}

func TestRuleAFrameFromTheLogIsListed(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	s.network.hinderKind(hindrance{to: b, kind: raftMessage})
	s.storeByTheLog(t, a)
	s.mute(b)
	s.ask(now(a), now(b))
	s.Run(promptly)
}

func TestRuleARestartedReplicaAppliesAsMuchAsBefore(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.network.hinderKind(hindrance{to: b, kind: raftMessage})
	s.storeByTheLog(t, a)
	isolate(s.leader)
	s.network.hinderKind(hindrance{kind: raftMessage})
	s.Run(time.Millisecond) // for what is on its way
	kill(a)()
	for range 10 {
		s.Run(promptly)
		s.ask(now(a), now(b))
	}
}

func TestRuleAStreamStartsWithTheUnloggedFramesAndTheReads(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.useKeysOf(s.leader)
	mend := s.network.hinderKind(hindrance{to: s.leader, kind: noticeMessage})
	s.mustBeOK(t, s.attempt(now(a), now(b)), promptly)
	mend()
	s.mute(s.leader)
	letFetch()
	s.mustBeOK(t, s.ask(now(s.leader), now(a)), promptly)
}

func TestRuleAStreamStartsWithTheLog(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	mend := s.network.hinderKind(hindrance{to: b, kind: noticeMessage})
	s.network.hinderKind(hindrance{to: b, kind: raftMessage, delay: 400 * time.Millisecond})
	s.mustBeOK(t, s.attempt(now(s.leader), now(a)), promptly)
	s.RunUntil(func() bool { return a.node.Replica(0).Status().PendingRows == 0 }, time.Second)
	mend()
	s.mute(b)
	s.mustBeOK(t, s.ask(now(a), now(b)), time.Second)
}

// The log won't bring a frame again to a replica that has applied and forgotten it.
func TestRuleAPeerThatCanNoLongerSendAFrameStartsAgain(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.useKeysOf(a)
	catchUp := s.network.hinderKind(hindrance{to: b, kind: raftMessage})
	s.mustBeOK(t, s.attempt(now(s.leader), now(a), now(b)), promptly)
	s.Run(7 * time.Second)
	b.kill()
	s.leader.kill()    // so b is needed, however far behind it is
	s.Run(time.Second) // its stream is dropped, and the new one lists the frame
	b.start()
	s.awaitServing(t, b)
	s.Run(time.Second)
	catchUp()
	s.Run(2 * time.Second)
	letFetch()
	s.mute(a)
	s.mustBeOK(t, s.ask(now(a), now(b)), promptly)
}

func TestRuleAHolderThatHasNotDrainedCoversNothing(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.mustBeOK(t, s.attempt(now(a), now(b)), promptly)
	b.loseDisk()
	s.Run(time.Second)
	s.network.hinderKind(hindrance{to: a, kind: noticeMessage})
	s.attempt(now(s.leader), now(a))
	s.Run(time.Second)
}

// An outcome is added to a known id, so the call needs no cover to count as stored.
func TestRuleASyncDiesWithItsIncarnation(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	first := s.attempt(now(s.leader), now(a), now(b))
	s.mustBeOK(t, first, promptly)
	declined := first.again()
	declined.declined = true
	second := s.sendAttempt(declined, now(b), late(a, time.Second))
	second.caller.reachOnly()
	s.Run(10 * time.Millisecond)
	b.loseDisk()
	s.mustAwait("the answer", func() bool { return second.done })
	s.mustBeOK(t, s.ask(now(s.leader), now(b)), promptly)
}

// supplantUnheard gives the spare node a holder's seat, and keeps the log from telling some nodes so.
func (s *stage) supplantUnheard(t *testing.T, holder *machine, unaware ...*machine) {
	t.Helper()
	s.Run(time.Second)
	s.moveToSpare(holder)
	for _, m := range unaware {
		s.network.hinderKind(hindrance{to: m, kind: raftMessage})
		s.network.hinderKind(hindrance{to: m, kind: otherItem}) // a new map would have the holder delete its replica
		for _, other := range s.machines {
			if other != s.leader && !slices.Contains(unaware, other) { // behind a majority, it would step aside
				s.network.hinderKind(hindrance{from: other, to: m, kind: beatMessage})
			}
		}
	}
	s.awaitNewHolder(t)
}

func TestRuleAReplacedHolderNeitherCoversNorIsCovered(t *testing.T) {
	s := newStage(t, 3)
	zombie := s.followers[0]
	s.useKeysOf(zombie)
	s.supplantUnheard(t, zombie, zombie)
	s.storeOn(t, s.spare, s.followers[1])
	s.readUnawareFrom(s.leader, zombie)
}

func TestRuleOnePeerCanOutdateAnother(t *testing.T) {
	s := newStage(t, 5)
	zombie, unaware := s.followers[0], s.followers[1]
	s.useKeysOf(zombie)
	s.supplantUnheard(t, zombie, zombie, unaware)
	s.storeOn(t, s.spare, s.followers[2], s.followers[3])
	s.readUnawareFrom(s.leader, zombie, unaware)
}

// In the next four, two attempts must not both see a count of one.

func TestRuleARestartKeepsTheFramesThatWereListed(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	hangDisk(b)
	first := s.attempt(now(a), now(b), late(s.leader, 350*time.Millisecond))
	s.Run(5 * time.Millisecond)
	first.caller.reachOnly()
	kill(b)()
	s.Run(250 * time.Millisecond)
	s.attempt(now(b), now(s.leader))
	s.Run(time.Second)
}

// The two replicas that covered the first attempt lose it. It is then stored by the third, and by a seat's new holder.
func TestRuleACoverDiesWithItsIncarnations(t *testing.T) {
	s := newStage(t, 3)
	a, b := s.followers[0], s.followers[1]
	letMove := s.network.hinderKind(hindrance{to: s.spare, kind: raftMessage})
	s.moveToSpare(b)
	s.Run(time.Second)
	hangDisk(a)
	hangDisk(b)
	const delay = 2500 * time.Millisecond
	arrives := s.Now() + delay
	first := s.attempt(now(a), now(b), late(s.leader, delay), late(s.spare, delay))
	first.caller.reachOnly()
	s.Run(10 * time.Millisecond)
	cutPower(a)()
	cutPower(b)()
	letMove()
	s.awaitServing(t, s.spare)
	s.Run(arrives - 2*promptly - s.Now())
	s.mustBeOK(t, s.attempt(now(s.leader), now(s.spare)), promptly)
	s.network.hinderKind(hindrance{kind: noticeMessage})
	s.Run(3 * promptly)
}

func TestRuleAReplicaThatDeclinesCoversNothing(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.network.hinderKind(hindrance{to: b, kind: raftMessage}) // an entry that it can't write would put it out of service
	defer fillDisk(b)()
	s.Run(2 * time.Second)
	s.awaitServing(t, b)
	const crossing = 20 * time.Millisecond
	s.network.hinderKind(hindrance{to: a, kind: raftMessage, delay: crossing})
	for range 12 { // a coordinator may get the late replica's values in time, and those count both
		s.ledger.addGroup()
		s.attempt(now(a), now(b), late(s.leader, crossing))
		s.attempt(now(s.leader), now(b), late(a, crossing))
		s.Run(crossing + 5*time.Millisecond)
	}
	s.Run(promptly)
}

func TestRuleAStrictAttemptIsReadWhereItIsHeld(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.attempt(now(a), late(s.leader, promptly))
	s.Run(time.Millisecond)
	r := s.newAttempt()
	r.Strict = true
	strict := s.sendAttempt(r, now(a), now(b))
	strict.caller.reachOnly(b, s.leader)
	s.Run(2 * promptly)
}

func TestRuleACallThatOneReplicaAcceptedIsNotRefused(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	defer fillDisk(a)()
	defer fillDisk(b)()
	s.RunUntil(func() bool { return a.node.Status().WALError != "" && b.node.Status().WALError != "" }, 2*time.Second)
	defer s.network.hinderKind(hindrance{to: s.leader, kind: beatMessage, delay: 300 * time.Millisecond})() // or it would decline too
	write := s.attempt(now(s.leader), now(a), now(b))
	if s.mustAwait("the answer", func() bool { return write.done }); write.Outcome != answer.Unknown {
		t.Errorf("it was %s", write.Outcome)
	}
}

func TestRuleACallWhoseFirstFrameWasAcceptedIsNotRefused(t *testing.T) {
	s, a, _, _ := newCoverStage(t)
	write := s.attempt(now(a))
	s.Run(10 * time.Millisecond)
	write.caller.reachOnly()
	for _, m := range s.machines {
		defer fillDisk(m)()
	}
	s.Run(1500 * time.Millisecond)
	write.caller.avoids = 0
	if s.mustAwait("the answer", func() bool { return write.done }); write.Outcome != answer.Unknown {
		t.Errorf("it was %s", write.Outcome)
	}
}

func TestRuleAnAgeDatesFromTheQuestion(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.mustBeOK(t, s.attempt(now(a), now(b)), promptly)
	s.event = &request{group: s.ledger.someGroup()}
	s.readFrom(time.Second, s.leader)
}

// By the time that the second attempt is covered, the replica has dropped buckets that its windows hold.
func TestRuleAFrameIsNotReadAgainOnceItsWindowsHavePassed(t *testing.T) {
	s, a, b, letFetch := newCoverStage(t)
	s.mustBeOK(t, s.attempt(now(a), now(b)), promptly)
	s.network.hinderKind(hindrance{to: a, kind: noticeMessage})
	s.attempt(now(s.leader), now(a)).caller.reachOnly()
	s.Run(10 * time.Millisecond)
	s.saboteur.leap(2 * time.Hour)
	s.Run(time.Second)
	s.attempt(now(s.leader), now(a)) // which moves the log's time
	s.Run(time.Second)
	letFetch()
	s.Run(time.Second)
}

func TestRuleAnImportIsVouchedFor(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.useKeysOf(b)
	s.network.hinderKind(hindrance{to: b, kind: raftMessage})
	s.network.hinderKind(hindrance{from: s.leader, to: b, kind: beatMessage}) // or it would find itself behind, and step aside
	s.traffic.importEvents(s.leader)
	s.mustAwait("the import", func() bool { return s.leader.imports == 0 })
	s.mute(b)
	s.event = &request{group: s.ledger.groups[0], keys: s.ledger.groups[0].attempts[0].keys}
	s.readFrom(promptly, a, b)
}

// The replica took the frame under definitions that it had applied, and that its restart finds unsaved.
func TestRuleARestoredFrameIsCountedUnderItsDefinitions(t *testing.T) {
	s, a, b, _ := newCoverStage(t)
	s.operator.applyFeatures(s.operator.edited(func(f *feature.Feature) { f.By = slices.Repeat(f.By, 2) }))
	version := s.layout.Features.Version + 1
	s.RunUntil(func() bool { return b.node.Replica(0).Status().Definitions == uint64(version) }, time.Second)
	hangDisk(b)
	s.RunUntil(func() bool { return s.newestMap().Features.Version == version }, time.Second)
	s.useKeysOf(b)
	write := s.attempt(now(s.leader), now(a), now(b))
	s.RunUntil(func() bool { return write.done }, promptly)
	kill(b)()
	s.operator.awaitRollout()
	s.Run(time.Second)
	s.mute(b)
	s.mustBeOK(t, s.ask(now(a), now(b)), promptly)
}
