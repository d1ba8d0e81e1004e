package pool

import (
	"errors"
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// A role is what a node lets the pool's token do. Nodes differ while a change of tokens reaches them one by one.
type role struct{ mayWrite, mayHash, unauthenticated bool }

func roleIn(welcome *link.Welcome) role {
	return role{mayWrite: welcome.MayWrite, mayHash: welcome.MayHash}
}

// refusesToken goes by a refusal's text, which is all that a node sends.
func refusesToken(err error) bool {
	return errors.Is(err, link.ErrRefused) && strings.Contains(err.Error(), security.ErrUnauthenticated.Error())
}

// MayWrite reports whether any linked node lets the token record. The others turn its events away.
func (p *Pool) MayWrite() bool { return !p.readOnly.Load() }

// MayHash reports whether the pool has the cluster's secret, and every linked node allows that. If not, calls need a plain form.
func (p *Pool) MayHash() bool { return p.hasSecret && !p.untrusted.Load() }

func (p *Pool) setRole(r role) {
	p.readOnly.Store(!r.mayWrite)
	p.untrusted.Store(!r.mayHash)
}

// noteLinkLocked leaves the rest of the link's role alone, since a failure may be heard of after the next dial's welcome.
func (l *lane) noteLinkLocked(id cluster.NodeID, down error) {
	r := l.roles[id]
	r.unauthenticated = refusesToken(down)
	l.roles[id], l.up[id] = r, down == nil
	l.reviewRoleLocked()
}

// reviewRoleLocked goes by the links of a client's first lane that are up. Without any, the role stays.
func (l *lane) reviewRoleLocked() {
	if l.pool.options.From != 0 || l != l.pool.firstLane() {
		return
	}
	all, linked := role{mayHash: true}, false
	for id, r := range l.roles {
		if all.unauthenticated = all.unauthenticated || r.unauthenticated; l.up[id] {
			all.mayWrite, all.mayHash, linked = all.mayWrite || r.mayWrite, all.mayHash && r.mayHash, true
		}
	}
	if l.pool.unauthenticated.Store(all.unauthenticated && !linked); linked {
		l.pool.setRole(all)
	}
}
