package raft

import (
	"bytes"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

const (
	missedEntries, entrySize = 600, 48 << 10
	leader, returning        = 1, 3
)

type testShard struct {
	*simhost.Scheduler
	members  [4]*testMember
	loses    func() bool   // a message to the member that returns
	distance time.Duration // to that member
}

type testMember struct {
	*Group
	t               *testing.T
	shard           *testShard
	process         *simhost.Host
	full            bool
	applied, writes int
	received        int // bytes
}

func numbered(n int) []byte { return bytes.Repeat([]byte{byte(n), byte(n >> 8)}, entrySize/2) }

func (m *testMember) Apply(e Entry) bool {
	if !m.full && len(e.Data) > 0 {
		if !bytes.Equal(e.Data, numbered(m.applied)) {
			m.t.Errorf("entry %d is out of place", e.Index)
		}
		m.applied++
	}
	return !m.full
}

func (m *testMember) SendRaft(id uint64, message Message) {
	if to := m.shard.members[id]; id != returning || !m.shard.loses() {
		delay := 100 * time.Microsecond
		if id == returning {
			delay += m.shard.distance
		}
		m.shard.After(delay, func() {
			to.received += dataBytes(message.decoded)
			to.Step(message)
		})
	}
}

func (m *testMember) Saved(shardlog.State)                  { m.writes++ }
func (m *testMember) Failed(err error)                      { m.t.Error(err) }
func (m *testMember) ReadFailed(err error)                  { m.t.Error(err) }
func (*testMember) Checkpoint(*shardlog.State) func() error { return nil }
func (*testMember) SendRebase(_, _, _ uint64)               {}
func (*testMember) CanWait([]byte) bool                     { return false }
func (*testMember) Stalled() bool                           { return false }
func (*testMember) ShortOfCPU() bool                        { return false }

// leftBehind returns a member that lacks many entries, which its leader has only on disk.
func leftBehind(t *testing.T) *testMember {
	s := &testShard{Scheduler: simhost.New(1), loses: func() bool { return true }}
	for id := uint64(leader); id <= returning; id++ {
		m := &testMember{t: t, shard: s, process: s.NewHost()}
		log, err := shardlog.Open(simfs.New(id), "log", shardlog.Options{})
		must.Succeed(t, err)
		m.Group, err = Open(Config{Host: m.process, Log: log, Machine: m, Pacer: &Pacer{Host: m.process}, KeepBytes: 1 << 20})
		must.Succeed(t, err)
		m.Restart(id, Members{Voters: []uint64{1, 2, 3}})
		s.members[id] = m
	}
	s.members[leader].Campaign()
	s.Run(time.Second)
	for n := range missedEntries {
		s.members[leader].Propose(numbered(n))
		s.Run(10 * time.Millisecond)
	}
	s.loses = func() bool { return false }
	return s.members[returning]
}

func (s *testShard) beatFor(span time.Duration) {
	const every = 50 * time.Millisecond
	for range span / every {
		s.members[leader].Heartbeat()
		s.Run(every)
	}
}

func TestAMemberWritesManyOldAppendsInOneSync(t *testing.T) {
	m := leftBehind(t)
	m.process.Delay(host.Urgent, 20*time.Millisecond)
	m.shard.beatFor(time.Minute)
	if appends := missedEntries * entrySize / leastSize; m.applied != missedEntries || m.writes > appends/4 {
		t.Errorf("it applied %d entries after %d writes", m.applied, m.writes)
	}
}

func TestAMemberThatCannotApplyIsSentLittleMoreThanItMayHold(t *testing.T) {
	m := leftBehind(t)
	m.full = true
	if m.shard.beatFor(catchUpRetry); m.received > m.maxUnappliedBytes()*3/2 || !m.Congested() {
		t.Errorf("it was sent %d bytes", m.received)
	}
	m.full = false
	m.Resume()
	if m.shard.beatFor(time.Minute); m.applied != missedEntries || m.received > missedEntries*entrySize*21/20 {
		t.Errorf("it applied %d entries, and was sent %d bytes", m.applied, m.received)
	}
}

func TestAMemberCatchesUpThoughAppendsAreLost(t *testing.T) {
	m := leftBehind(t)
	m.process.Delay(host.Urgent, 20*time.Millisecond)
	m.shard.loses = func() bool { return m.process.Rand()%10 == 0 }
	if m.shard.beatFor(time.Minute); m.applied != missedEntries {
		t.Errorf("it applied %d entries", m.applied)
	}
}

// growFor adds entries at about 50 MB/s.
func (s *testShard) growFor(span time.Duration) {
	for n := range int(span / time.Millisecond) {
		s.members[leader].Propose(numbered(missedEntries + n))
		s.Run(time.Millisecond)
		if n%50 == 0 {
			s.members[leader].Heartbeat()
		}
	}
}

func TestASlowMemberRejoinsALogThatKeepsGrowing(t *testing.T) {
	m := leftBehind(t)
	m.process.Delay(host.Urgent, 20*time.Millisecond)
	m.shard.growFor(3 * time.Second)
	if next := m.shard.members[leader].neededFromDisk(returning); next != 0 {
		t.Errorf("entry %d must still be read from the disk", next)
	}
}

func TestADistantMemberGainsOnALogThatGrowsFast(t *testing.T) {
	m := leftBehind(t)
	m.shard.distance = 45 * time.Millisecond
	m.shard.growFor(3 * time.Second)
	if behind := m.shard.members[leader].applied - m.applied; behind > missedEntries/2 {
		t.Errorf("it is %d entries behind", behind)
	}
}

// A crowdedHost counts how often jobs give way, each of which would cost them milliseconds.
type crowdedHost struct {
	host.Loop
	gaveWay int
}

func (h *crowdedHost) Pace(p host.Priority) {
	if p != host.Urgent {
		h.gaveWay++
	}
}

func TestALeaderDoesNotGiveWayWhileItReadsWhatTheLogHasGrownBy(t *testing.T) {
	g := leftBehind(t).shard.members[leader]
	crowded := &crowdedHost{Loop: g.Host}
	g.Host = crowded
	g.raft.ReportUnreachable(returning)
	l := &laggard{heardAt: g.Host.Now()} // all of the log has come since its last append
	g.sendOldEntries(returning, l, host.Stream)
	g.shard.RunUntil(func() bool { return l.reading == 0 }, time.Second)
	if l.unansweredBytes() < mostCatchUpBytes || crowded.gaveWay > leastSize/catchUpStepBytes {
		t.Errorf("it gave way %d times in %d bytes", crowded.gaveWay, l.unansweredBytes())
	}
}

func TestARoundTripOfMillisecondsLeavesAppendsLargeAndEarnsNoRest(t *testing.T) {
	m := leftBehind(t)
	m.shard.distance = 3 * time.Millisecond
	began := m.shard.Now()
	for m.applied < missedEntries && m.shard.Now()-began < time.Minute {
		m.shard.beatFor(50 * time.Millisecond)
	}
	const fewestTrips = missedEntries * entrySize / mostSize
	if took := m.shard.Now() - began; took > 3*fewestTrips*m.shard.distance {
		t.Errorf("it took %v", took)
	}
}
