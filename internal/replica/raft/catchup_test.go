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
	members [4]*testMember
	loses   func() bool // a message to the member that returns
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
		m.shard.After(100*time.Microsecond, func() {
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
