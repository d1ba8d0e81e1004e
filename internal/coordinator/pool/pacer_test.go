package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/shorttimer"
)

// A pacedPool is a busy client's, whose test plays the clock and the first lane's thread.
type pacedPool struct {
	*Pool
	host.Rounds
	now    time.Duration
	engine promptEngine
	wakes  int // of that thread
}

func (p *pacedPool) Now() time.Duration          { return p.now }
func (p *pacedPool) After(time.Duration, func()) { p.wakes++ }

// newPacedPool returns one that has just sent a write.
func newPacedPool(t *testing.T) *pacedPool {
	p := &pacedPool{Pool: &Pool{timer: shorttimer.New()}, now: time.Second}
	t.Cleanup(p.timer.Close)
	p.host = p
	p.current.Store(new(cluster.Map))
	l := newLane(p.Pool)
	l.engine, l.guest, l.thread = &p.engine, new(realhost.Thread), p
	p.lanes.Store(&[]*lane{l})
	p.write()
	l.flush(l.takeHanded(nil))
	p.engine.flushes.Store(0)
	p.wakes = 0
	return p
}

func (p *pacedPool) write() {
	p.queue.add(&coordinator.Call{Write: true, Done: func() {}})
	p.attend(p.sendAt(p.now), p.now)
}

// roundAfter ends a round of the first lane some time on, and returns how many flushes there have been.
func (p *pacedPool) roundAfter(d time.Duration) int64 {
	p.now += d
	p.endPacersRound()
	return p.engine.flushes.Load()
}

func TestABusyClientsCallersWakeNobody(t *testing.T) {
	p := newPacedPool(t)
	for range 2 * ampleWrites {
		p.write()
	}
	if p.wakes != 0 || p.firstLane().handed.Filled() {
		t.Errorf("they set %d timers, or sent the queue", p.wakes)
	}
	if early, due := p.roundAfter(writeGap-1), p.roundAfter(1); early != 0 || due != 1 {
		t.Errorf("the lane had made %d flushes just before the gap's end, and %d at it", early, due)
	}
}

func TestThePacerLeavesATogetherWholeUnlessThatTakesTooLong(t *testing.T) {
	p := newPacedPool(t)
	p.Together(func() {
		p.write()
		if due, overdue := p.roundAfter(writeGap), p.roundAfter(longestHold); due != 0 || overdue != 1 {
			t.Errorf("the lane had made %d flushes when the queue was due, and %d after the longest hold", due, overdue)
		}
	})
}
