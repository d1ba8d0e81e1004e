package pool

import (
	"io"
	"testing"

	"example.com/velocity/internal/transport/link"
)

func TestAFailureThatIsHeardAfterTheNextWelcomeKeepsItsRole(t *testing.T) {
	p := new(Pool)
	l := newLane(p)
	p.relay = l
	l.roles[1] = roleIn(&link.Welcome{MayWrite: true, MayHash: true})
	l.noteLinkLocked(1, io.EOF)
	l.noteLinkLocked(1, nil)
	if !p.MayWrite() || p.untrusted.Load() {
		t.Errorf("the role is %+v", l.roles[1])
	}
}
