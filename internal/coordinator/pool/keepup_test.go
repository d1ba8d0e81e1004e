package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/shorttimer"
)

// slowWrites is an engine whose flushes move their caller's clock.
type slowWrites struct {
	engine
	now     *time.Duration
	takes   time.Duration
	started int
}

func (s *slowWrites) Start(calls ...*coordinator.Call) { s.started += len(calls) }
func (s *slowWrites) Flush()                           { *s.now += s.takes }
func (s *slowWrites) HasUnsent() bool                  { return false }
func (s *slowWrites) SetMap(*cluster.Map)              {}

func TestACallerKeepsUpThoughAFlushOutlastsTheGap(t *testing.T) {
	const nodes, toAllNodes = 9, 3 * Gap / 2
	for name, c := range map[string]struct {
		between     time.Duration
		relaysFirst bool
	}{"direct": {Gap / 2, false}, "relayed until it fills frames": {Gap / 4, true}} {
		t.Run(name, func(t *testing.T) {
			var now time.Duration
			p := &Pool{timer: shorttimer.New(), hasSecret: true}
			defer p.timer.Close()
			p.current.Store(&cluster.Map{Nodes: make([]cluster.Node, nodes)})
			direct, relayed := &slowWrites{now: &now, takes: toAllNodes}, &slowWrites{now: &now, takes: toAllNodes / nodes}
			l := newLane(p)
			l.engine, l.guest = direct, new(realhost.Thread)
			l.thread = l.guest
			l.rouse = func() { direct.Start(l.takeHanded(nil)...) } // the lane's own goroutine takes none of the caller's time
			p.lanes.Store(&[]*lane{l})
			if c.relaysFirst {
				p.relay = newLane(p)
				p.relay.engine = relayed
			}
			for made, due := 0, c.between; due < time.Second; made, due = made+1, due+c.between {
				unsent := made - direct.started - relayed.started
				if now > due+10*Gap || time.Duration(unsent)*c.between > 10*Gap {
					t.Fatalf("the call of %v is made at %v, behind %d that are unsent", due, now, unsent)
				}
				now = max(now, due)
				p.queue.add(&coordinator.Call{Timeout: time.Second})
				p.attend(p.sendAt(now), now)
			}
			if direct.started == 0 {
				t.Error("no call went straight to the replicas")
			}
		})
	}
}
