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

// Replicas accept a call whose time is seconds behind theirs, since it may have waited on its way. So they can't catch a slow
// clock, and each node checks its own before it dates calls by it.

// askTimeEvery is for a node whose clock no majority confirms, such as one without seats.
const askTimeEvery = 2 * time.Second

// A clockWatch compares the node's clock with the cluster's.
type clockWatch struct {
	prover   admin.Prover
	wall     func() int64
	askEvery time.Duration
	// wrong is the watch's verdict. It shows a step of the clock only at the next check. So agreed is told the cluster's time
	// as well, and each call is compared with that.
	wrong  *atomic.Bool
	agreed func(unixMillis int64)
}

// run keeps checking until ctx ends.
func (w clockWatch) run(ctx context.Context) (wait func()) {
	var agreed, own current.Clock // own is this machine's clock when it last asked, so that a step shows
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
	frontShare
	front      host.Host
	clockWrong *atomic.Bool
}

func (t timelyShare) Submit(call *coordinator.Call) {
	if t.clockWrong.Load() {
		call.Begin(t.front)
		pool.Refuse(answer.ClockSkew, call)
		return
	}
	t.frontShare.Submit(call)
}
