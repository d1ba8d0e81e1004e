package admin

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/testing/must"
)

type emptyNode struct{ justStarted, allowed atomic.Bool }

func (*emptyNode) HasBelonged() (bool, error) { return false, nil }
func (*emptyNode) MapDigest() string          { return "" }
func (*emptyNode) FoundAs(control.Founding)   {}
func (n *emptyNode) JustStarted() bool        { return n.justStarted.Load() }
func (n *emptyNode) AllowFounding()           { n.allowed.Store(true) }

func TestInitLeavesRunningMembersTimeToCall(t *testing.T) {
	client, fakes := startFakes(t)
	nodes := []*emptyNode{{}, {}, {}}
	for i, fake := range fakes {
		fake.Founder, fake.m.ID, fake.m.Founded = nodes[i], "", false
	}
	for _, justStarted := range []bool{true, false} {
		nodes[2].justStarted.Store(justStarted)
		step := must.Get(fetch[Init](t.Context(), client, http.MethodPost, initPath))
		if slices.ContainsFunc(nodes, func(n *emptyNode) bool { return n.allowed.Load() == justStarted }) {
			t.Errorf("with a node that has just started (%t), init gave %+v", justStarted, step)
		}
	}
}
