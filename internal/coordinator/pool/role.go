package pool

import "example.com/velocity/internal/transport/link"

// A role is what a node lets the pool's token do. Nodes differ while a change of tokens reaches them one by one.
type role struct{ mayWrite, mayHash bool }

func roleIn(welcome *link.Welcome) role { return role{welcome.MayWrite, welcome.MayHash} }

// MayWrite reports whether any linked node lets the token record. The others turn its events away.
func (p *Pool) MayWrite() bool { return !p.readOnly.Load() }

// MayHash reports whether the pool has the cluster's secret, and every linked node allows that. If not, calls need a plain form.
func (p *Pool) MayHash() bool { return p.hasSecret && !p.untrusted.Load() }

func (p *Pool) setRole(r role) {
	p.readOnly.Store(!r.mayWrite)
	p.untrusted.Store(!r.mayHash)
}

// reviewRoleLocked goes by the links of a client's first lane that are up. Without any, the role stays.
func (l *lane) reviewRoleLocked() {
	combined, linked := role{mayHash: true}, false
	for id, r := range l.roles {
		if l.up[id] {
			combined, linked = role{combined.mayWrite || r.mayWrite, combined.mayHash && r.mayHash}, true
		}
	}
	if linked && l.pool.options.From == 0 && l == l.pool.firstLane() {
		l.pool.setRole(combined)
	}
}
