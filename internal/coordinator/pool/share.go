package pool

import "example.com/velocity/internal/coordinator"

// A Share is one caller's way into a pool that has several. Its calls are refused for its own backlog, and for no other's.
type Share struct {
	*Pool
	caller int
}

// NewShare adds a caller for the life of the pool.
func (p *Pool) NewShare() Share { return Share{p, int(p.shares.Add(1))} }

// Submit is Pool.Submit for this caller.
func (s Share) Submit(call *coordinator.Call) {
	call.Caller = s.caller
	s.Pool.Submit(call)
}

func (p *Pool) inFlight(r route) (calls int) {
	for _, l := range p.lanes {
		calls += l.coordinator.Waiting(r.caller, r.shard)
	}
	return calls
}
