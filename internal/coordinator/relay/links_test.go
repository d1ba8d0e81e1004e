package relay

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
)

func TestAfterAnyOutageARelayHasTheLinksThatItHadBefore(t *testing.T) {
	const nodes = 12
	r, random := newRig(t, nodes), rand.New(rand.NewPCG(1, 1))
	linked := func() (ids []cluster.NodeID) {
		for _, n := range r.nodes {
			if n.link != unwanted {
				ids = append(ids, n.id)
			}
		}
		return ids
	}
	before := linked()
	for round := range 200 {
		r.stopped = map[cluster.NodeID]bool{}
		for _, stops := range []bool{true, false} {
			for _, i := range random.Perm(nodes) {
				id := cluster.NodeID(i + 1)
				if r.stopped[id] = stops && (round%2 == 0 || random.IntN(2) == 0); slices.Contains(linked(), id) {
					r.tellLink(id)
				}
				r.AskForMap()
				r.Run(coordinator.AskForMapEvery)
			}
		}
		for range keepSurplusFor/coordinator.AskForMapEvery + 2 {
			r.AskForMap()
			r.Run(coordinator.AskForMapEvery)
		}
		if after := linked(); !slices.Equal(after, before) {
			t.Fatalf("after outage %d it has links to %v, and not %v", round, after, before)
		}
	}
}
