package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/shorttimer"
)

// slowWrites is an engine, and the clock that its flushes move.
type slowWrites struct {
	host.Host
	engine
	now     time.Duration
	started int64
}

func (s *slowWrites) Now() time.Duration               { return s.now }
func (s *slowWrites) Start(calls ...*coordinator.Call) { s.started += int64(len(calls)) }
func (s *slowWrites) Flush()                           { s.now += 3 * Gap / 2 }
func (s *slowWrites) HasUnsent() bool                  { return false }
func (s *slowWrites) Finished() int64                  { return s.started }

func TestACallerKeepsUpThoughAFlushOutlastsTheGap(t *testing.T) {
	const between = Gap / 2
	s, m := new(slowWrites), &cluster.Map{Nodes: make([]cluster.Node, 9)}
	p := &Pool{host: s, gap: Gap, timer: shorttimer.New()}
	defer p.timer.Close()
	p.current.Store(m)
	l := newLane(p)
	l.engine, l.roundTrips = s, new(coordinator.RoundTrips)
	l.known.Store(m)
	p.lanes, p.queue.inUse = []*lane{l}, []*lane{l}
	for due := between; due < time.Second; due += between {
		if s.now > due+10*Gap {
			t.Fatalf("the call of %v is made at %v", due, s.now)
		}
		s.now = max(s.now, due)
		p.queue.mu.Lock()
		p.queue.add(&coordinator.Call{Timeout: time.Second}, s.now)
		p.sendIfDueUnlocking(s.now, false)
	}
}
