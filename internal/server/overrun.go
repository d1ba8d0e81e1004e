package server

import (
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/stream"
)

func newTrickles(fronts []host.Rounds) map[host.Rounds]*stream.Trickle {
	trickles := map[host.Rounds]*stream.Trickle{}
	for _, front := range fronts {
		trickles[front] = stream.NewTrickle(front)
	}
	return trickles
}

// A frontShare tells the gate which of a front thread's calls have queued while that thread is overrun.
type frontShare struct {
	pool.Share
	refusals *stream.Trickle
}

func (f frontShare) Submit(call *coordinator.Call) {
	call.Overrun = admission.HasQueued(call.Waited, call.Timeout) && f.refusals.Outlasts(call.Timeout)
	f.Share.Submit(call)
}
