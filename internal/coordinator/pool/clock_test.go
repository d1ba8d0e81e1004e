package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host/realhost"
)

func TestABusyClientRelaysWhileItsClockIsInDoubt(t *testing.T) {
	p := &Pool{hasSecret: true, relay: new(lane)}
	p.current.Store(new(cluster.Map))
	p.lanes.Store(&[]*lane{{}})
	var now time.Duration
	for _, inDoubt := range []bool{true, false, true} {
		var last *lane
		for range 3 {
			now += time.Millisecond
			calls := make([]*coordinator.Call, stretch)
			for i := range calls {
				calls[i] = &coordinator.Call{NeedsRelay: inDoubt}
			}
			last = p.laneFor(calls, nil, now)
		}
		if relays := last == p.relay; relays != inDoubt {
			t.Errorf("in doubt: %v; it relays: %v", inDoubt, relays)
		}
	}
}

func TestASlowWelcomeSaysNothingAgainstTheClock(t *testing.T) {
	asked := time.Now()
	for ahead, want := range map[time.Duration]bool{-2 * time.Second: true, 0: false, 3 * time.Second: false, 5 * time.Second: true} {
		if outside := isOutside(asked.Add(ahead).UnixMilli(), asked, asked.Add(3*time.Second)); outside != want {
			t.Errorf("a node's clock that is %v ahead of the question's is outside: %v", ahead, outside)
		}
	}
}

func BenchmarkDatesTooEarly(b *testing.B) {
	p := &Pool{host: realhost.New()}
	p.NoteAgreedTime(p.host.Wall())
	call, now := &coordinator.Call{AsOf: p.host.Wall()}, p.host.Now()
	for b.Loop() {
		p.datesTooEarly(call, now)
	}
}
