package pool

import (
	"slices"

	"example.com/velocity/internal/coordinator"
)

// A Share is one caller's way into a pool that has several. Its calls are refused for its own backlog, and for no other's.
type Share struct {
	*Pool
	caller int
}

// ShareOf returns the share of the caller with a name, which lasts for the life of the pool.
func (p *Pool) ShareOf(name string) Share {
	p.naming.Lock()
	defer p.naming.Unlock()
	if !slices.Contains(p.callers, name) {
		p.callers = append(p.callers, name)
	}
	return Share{p, 1 + slices.Index(p.callers, name)}
}

// Submit is Pool.Submit for this caller.
func (s Share) Submit(call *coordinator.Call) {
	call.Caller = s.caller
	s.Pool.Submit(call)
}
