package pool_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

const nowhere = "without-a-port" // so it is never connected to

// changed returns a copy of a map with other nodes.
func changed(m *cluster.Map, version uint64, nodes ...cluster.Node) *cluster.Map {
	next := must.Get(cluster.DecodeMap(m.Encode()))
	next.Version, next.Nodes = version, nodes
	return next
}

func TestAPoolFollowsNodesThatMoveOrLeave(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	first := must.Get(pool.Dial(devtest.Context(t), pool.Options{Addrs: c.Addrs()}))
	first.Close()
	m := first.Map()
	here, former := m.Nodes[0], m.Nodes[0]
	former.Addr = nowhere
	expectLinks := func(t *testing.T, options pool.Options, from, to *cluster.Map) {
		p := pool.New(options, from, first.Hasher())
		defer p.Close()
		p.Adopt(to)
		devtest.Eventually(t, func() error {
			if count, up := p.Links(here.ID); count != 1 || !up {
				return fmt.Errorf("there are %d links; that to the member is up: %v", count, up)
			}
			return nil
		})
	}
	t.Run("a later map has the address", func(t *testing.T) {
		expectLinks(t, pool.Options{}, changed(m, m.Version, former), changed(m, m.Version+1, here))
	})
	t.Run("only the addresses given lead to it", func(t *testing.T) {
		old := changed(m, m.Version-1, former)
		expectLinks(t, pool.Options{Addrs: slices.Concat([]string{nowhere}, c.Addrs())}, old, old)
	})
	t.Run("the machine at a former address is left, though it answers", func(t *testing.T) {
		p := pool.New(pool.Options{}, m, first.Hasher())
		defer p.Close()
		for !p.Linked(here.ID) {
			time.Sleep(time.Millisecond)
		}
		p.Adopt(changed(m, m.Version+100, former)) // past any that the node has
		devtest.Eventually(t, func() error {
			if p.Linked(here.ID) {
				return errors.New("the link is still up")
			}
			return nil
		})
	})
	t.Run("a removed node is no longer dialled", func(t *testing.T) {
		expectLinks(t, pool.Options{}, changed(m, m.Version, here, cluster.Node{ID: 9, Name: "gone", Addr: nowhere}), changed(m, m.Version+1, here))
	})
}
