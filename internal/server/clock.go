package server

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/membership"
)

// Replicas let a call be seconds behind, since it may have waited. So a node itself sees to it that it dates none by a wrong clock.

// askTimeEvery is for a node whose clock no majority confirms, such as one without seats.
const askTimeEvery = 2 * time.Second

// A clockWatch compares the node's clock with the cluster's.
type clockWatch struct {
	prover   admin.Prover
	wall     func() int64
	askEvery time.Duration
	// wrong is its verdict. A step of the clock gets there only at the next check, so each call is compared with the time that agreed is told.
	wrong  *atomic.Bool
	agreed func(unixMillis int64)
}

// run keeps checking until ctx ends.
func (w clockWatch) run(ctx context.Context) (wait func()) {
	var agreed, own current.Clock // the second is this machine's when it last asked, so that a step shows
	var askedAt time.Time
	check := func() {
		if w.prover.Node.Map().Provisional() {
			return
		}
		switch confirmed := w.prover.Node.AgreedTime(); {
		case confirmed != 0:
			w.agreed(confirmed)
			w.wrong.Store(false)
		case time.Since(askedAt) >= w.askEvery || isOff(w.wall(), own, 0):
			askedAt, own = time.Now(), current.NewClock(w.wall())
			if clock, err := w.prover.Clock(ctx); err == nil {
				agreed = clock
				w.agreed(agreed.Millis())
				w.wrong.Store(isOff(w.wall(), agreed, time.Since(askedAt)))
			} else if w.wrong.Load() {
				w.wrong.Store(isOff(w.wall(), agreed, 0))
			}
		}
	}
	return repeat(ctx, membership.BeatEvery, check)
}

// isOff reports that this machine's clock is surely outside the tolerance, though the agreed time may have come with some delay.
func isOff(wall int64, agreed current.Clock, delay time.Duration) bool {
	ahead := time.Duration(wall-agreed.Millis()) * time.Millisecond
	return max(-ahead, ahead-delay) >= limits.ClockTolerance
}

// A timelyShare refuses HTTP and gRPC calls while the node's clock is wrong.
type timelyShare struct {
	pool.Share
	front      host.Host
	clockWrong *atomic.Bool
}

func (t timelyShare) Submit(call *coordinator.Call) {
	if t.clockWrong.Load() {
		call.Begin(t.front)
		call.Refuse(answer.ClockSkew)
		return
	}
	t.Share.Submit(call)
}
