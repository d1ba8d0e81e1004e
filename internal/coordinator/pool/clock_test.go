package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/transport/link"
)

func TestABusyClientRelaysWhileItsClockIsBehind(t *testing.T) {
	scheduler := simhost.New(1)
	own, nodes := scheduler.NewHost(), scheduler.NewHost()
	p := &Pool{host: own, hasSecret: true, relay: new(lane)}
	p.current.Store(new(cluster.Map))
	p.lanes.Store(&[]*lane{{}})
	p.noteClock(1, &link.Welcome{Clock: nodes.Wall()})
	for _, behind := range []time.Duration{4 * time.Second, 900 * time.Millisecond, 1100 * time.Millisecond, -time.Second} {
		own.SetClockOffset(-behind)
		var last *lane
		for range 3 {
			scheduler.Run(time.Millisecond)
			calls := make([]*coordinator.Call, stretch)
			for i := range calls {
				calls[i] = new(coordinator.Call)
			}
			last = p.laneFor(calls, nil, own.Now())
		}
		if relays := last == p.relay; relays != (behind > time.Second) {
			t.Errorf("%v behind, it relays: %v", behind, relays)
		}
		scheduler.Run(10 * time.Second)
	}
}

func TestOneNodesClockDoesNotDecideWhetherAClientIsBehind(t *testing.T) {
	for _, majorityAhead := range []int64{0, 4000} {
		for odd := range cluster.NodeID(3) {
			p := &Pool{host: simhost.New(1).NewHost()}
			for _, id := range []cluster.NodeID{0, 1, 2, odd, odd} {
				ahead := majorityAhead
				if id == odd {
					ahead = 4000 - majorityAhead
				}
				p.noteClock(id+1, &link.Welcome{Clock: p.host.Wall() + ahead})
			}
			if behind := p.isBehind(p.host.Now()); behind != (majorityAhead > 0) {
				t.Errorf("with most nodes %d ms ahead, it is behind: %v", majorityAhead, behind)
			}
		}
	}
}

func TestAStampIsJudgedByTheNodesClocksOfItsTime(t *testing.T) {
	scheduler := simhost.New(1)
	p := &Pool{host: scheduler.NewHost()}
	p.noteClock(1, &link.Welcome{Clock: p.host.Wall()})
	scheduler.Run(time.Hour)
	right := p.host.Wall()
	scheduler.Run(time.Minute)
	for ahead, want := range map[int64]bool{0: false, -4000: false, -600_000: true, 2000: true} {
		if off := p.ClockWasOff(right+ahead, time.Minute); off != want {
			t.Errorf("%d ms ahead, it was off: %v", ahead, off)
		}
	}
}

func TestOneReadingThatAgreesEndsAClientsRefusals(t *testing.T) {
	own := simhost.New(1).NewHost()
	p := &Pool{host: own}
	refuses := func() bool { return p.datesTooEarly(&coordinator.Call{Undated: true, AsOf: own.Wall()}, own.Now()) }
	read := func(id cluster.NodeID, ahead int64) { p.noteClock(id, &link.Welcome{Clock: own.Wall() + ahead}) }
	read(1, 0)
	read(2, 900)
	if read(3, 4000); refuses() {
		t.Error("one node's clock has it refuse")
	}
	if own.SetClockOffset(-4 * time.Second); !refuses() {
		t.Error("it misses its own step")
	}
	if read(1, 0); refuses() {
		t.Error("it refuses after all clocks have stepped")
	}
}

func BenchmarkDatesTooEarly(b *testing.B) {
	p := &Pool{host: realhost.New()}
	p.NoteAgreedTime(p.host.Wall())
	call, now := &coordinator.Call{Undated: true, AsOf: p.host.Wall()}, p.host.Now()
	for b.Loop() {
		p.datesTooEarly(call, now)
	}
}
