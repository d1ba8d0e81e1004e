package server

import (
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
)

func expectAddresses(t *testing.T, a *addresses, n *cluster.Node, want ...string) {
	t.Helper()
	if got := a.toTry(n); !slices.Equal(got, want) {
		t.Errorf("it would try %q, and not %q", got, want)
	}
}

func withPeer(addr string) *addresses {
	return newAddresses(&Config{Map: &cluster.Map{Nodes: []cluster.Node{{Name: "peer", Addr: addr}}}})
}

func TestANodeWithPeersTakesNoDetourToAMachineThatWasGivenUp(t *testing.T) {
	t.Parallel()
	a, n := withPeer("new"), &cluster.Node{ID: 2, Name: "peer", Addr: "new"}
	a.settle(&cluster.Map{ID: "one", Nodes: []cluster.Node{*n}})
	a.heard(n, "former")
	expectAddresses(t, a, n, "new")
}

func TestANodeWithPeersTriesTheMapsAddressUntilItsOwnHasAnswered(t *testing.T) {
	t.Parallel()
	a, n := withPeer("new"), &cluster.Node{ID: 2, Name: "peer", Addr: "former"}
	expectAddresses(t, a, n, "new", "former")
	a.reached(n, "former")
	expectAddresses(t, a, n, "former", "new")
	expectAddresses(t, a, &cluster.Node{ID: 2, Name: "peer", Addr: "new"}, "new")
	a.reached(n, "new")
	expectAddresses(t, a, n, "new")
}

func TestADetourEndsAtWordFromANodeThatHasJoined(t *testing.T) {
	t.Parallel()
	a, n := newAddresses(&Config{Join: []string{"any"}, Map: new(cluster.Map)}), &cluster.Node{ID: 2, Addr: "new"}
	a.heard(n, "former")
	if a.reached(n, "former"); !a.heard(n, "") {
		t.Error("the links stay on the detour")
	}
	expectAddresses(t, a, n, "new")
}
