package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/membership"
)

// Replicas let a call be seconds behind, since it may have waited. So a node itself sees to it that it dates none by a wrong clock.

// askTimeEvery is for a node whose clock no majority confirms, such as one without seats.
const askTimeEvery = 2 * time.Second

// watchClock keeps saying whether the node's clock is wrong, until ctx ends.
func watchClock(ctx context.Context, prover admin.Prover, wall func() int64, askEvery time.Duration, wrong *atomic.Bool) (wait func()) {
	var agreed, own current.Clock // the second is this machine's when it last asked, so that a step shows
	var askedAt time.Time
	check := func() {
		switch {
		case prover.Node.Map().Provisional():
		case prover.Node.AgreedTime() != 0:
			wrong.Store(false)
		case time.Since(askedAt) >= askEvery || isOff(wall(), own, 0):
			askedAt, own = time.Now(), current.NewClock(wall())
			if clock, err := prover.Clock(ctx); err == nil {
				agreed = clock
				wrong.Store(isOff(wall(), agreed, time.Since(askedAt)))
			} else if wrong.Load() {
				wrong.Store(isOff(wall(), agreed, 0))
			}
		}
	}
	return repeat(ctx, membership.BeatEvery, check)
}

// isOff reports that this machine's clock is surely outside the tolerance, though the agreed time may have come with some delay.
func isOff(wall int64, agreed current.Clock, delay time.Duration) bool {
	ahead := time.Duration(wall-agreed.Millis()) * time.Millisecond
	return max(-ahead, ahead-delay) >= membership.ClockTolerance
}

// Status adds a wrong clock, which in a node without seats no replica would report.
func (n shownNode) Status() node.Status {
	status := n.Operator.Status()
	if n.server.clockWrong.Load() {
		status.Ready, status.Problem = false, cmp.Or(status.Problem, "its clock is a second or more off, so it refuses calls")
	}
	return status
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
