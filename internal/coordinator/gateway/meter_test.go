package gateway

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/transport/wire"
)

func layoutOf(nodes, shards int) *cluster.Map {
	m := &cluster.Map{Nodes: make([]cluster.Node, nodes), Active: version.Third}
	for range shards {
		m.Shards = append(m.Shards, cluster.Shard{Seats: make([]cluster.NodeID, 3)})
	}
	return m
}

// A feeder gives a meter flushes at a steady pace.
type feeder struct {
	*Meter
	now, worked, every time.Duration
}

func newFeeder() *feeder {
	f := &feeder{now: time.Hour, every: 2 * time.Millisecond}
	f.Meter = NewMeter(func() (worked time.Duration) {
		worked, f.worked = f.worked, 0
		return worked
	})
	return f
}

func (f *feeder) feed(layout *cluster.Map, rate int, busy float64, length time.Duration) {
	for range length / f.every {
		f.now += f.every
		f.worked += time.Duration(busy * float64(f.every))
		f.Note(rate/int(time.Second/f.every), layout, f.now)
	}
}

func TestTheGapAndTheLoadFollowTheRateAndTheFronts(t *testing.T) {
	for _, c := range []struct {
		nodes, shards, rate int
		busy                float64
		gap                 time.Duration
		load                wire.Load
	}{
		{3, 1, 10_000, 0.2, ShortGap, wire.SteadyGateway},
		{3, 4, 10_000, 0.2, ShortGap, wire.SteadyGateway},
		{3, 1, 55_000, 0.45, ShortGap, wire.CrowdedGateway},
		{3, 1, 55_000, 0.7, (ShortGap + longGap) / 2, wire.CrowdedGateway},
		{3, 1, 55_000, 0.95, longGap, wire.FullGateway},
		{9, 3, 1000, 0.1, ShortGap, wire.RoomyGateway},
		{9, 3, 10_000, 0.2, longGap, wire.RoomyGateway},
		{9, 3, 10_000, 0.6, longGap, wire.SteadyGateway},
		{9, 3, 10_000, 0.9, longGap, wire.FullGateway},
		{9, 3, 25_000, 0.3, longGap, wire.SteadyGateway},
		{9, 3, 40_000, 0.3, longGap, wire.CrowdedGateway},
	} {
		f := newFeeder()
		f.feed(layoutOf(c.nodes, c.shards), c.rate, c.busy, time.Second)
		if f.Gap().Round(time.Microsecond) != c.gap || f.Load() != c.load {
			t.Errorf("%+v: the gap is %v, and the load %d", c, f.Gap(), f.Load())
		}
	}
}

func TestABusyGatewayThatFlushesOnTimeIsNotFull(t *testing.T) {
	for rate, want := range map[int]wire.Load{6000: wire.RoomyGateway, 16_000: wire.SteadyGateway, 40_000: wire.CrowdedGateway} {
		f := newFeeder()
		f.every = 500 * time.Microsecond
		if f.feed(layoutOf(9, 3), rate, 0.92, time.Second); f.Load() != want {
			t.Errorf("at %d calls a second, the load is %d", rate, f.Load())
		}
	}
}

func TestALargeClustersCrowdedGatewayIsFullOnceItFlushesSeldom(t *testing.T) {
	for every, want := range map[time.Duration]wire.Load{longGap: wire.CrowdedGateway, 5 * time.Millisecond: wire.FullGateway} {
		f := newFeeder()
		f.every = every
		if f.feed(layoutOf(18, 6), 40_000, 0.3, time.Second); f.Load() != want {
			t.Errorf("with a flush every %v, the load is %d", every, f.Load())
		}
	}
}

func TestABurstShowsAtOnceAndIsOverAtTheNextLoneCall(t *testing.T) {
	f, layout := newFeeder(), layoutOf(9, 3)
	f.feed(layout, 1000, 0, time.Second)
	if f.feed(layout, 500_000, 0, 8*time.Millisecond); f.Load() != wire.CrowdedGateway {
		t.Errorf("in the burst, the load is %d", f.Load())
	}
	f.Note(1, layout, f.now+time.Second)
	if f.Gap() != ShortGap || f.Load() != wire.RoomyGateway {
		t.Errorf("afterwards the gap is %v, and the load %d", f.Gap(), f.Load())
	}
}
