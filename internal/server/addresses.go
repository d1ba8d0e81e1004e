package server

import (
	"cmp"
	"sync"

	"example.com/velocity/internal/model/cluster"
)

// addresses says where this node finds the others. A node's usual address is that in --peers, or else the map's.
// While it fails, one that the node has named for itself is a detour, without which the control shard may be unable to record a move.
type addresses struct {
	mu      sync.Mutex
	self    string
	given   map[string]string // by name
	settled bool              // given has been compared with the cluster's map
	others  map[cluster.NodeID]*whereabouts
}

// whereabouts is what another node has said of its address.
type whereabouts struct {
	named string // in a call, if that isn't the usual one. The caller may be a machine that was given up
	alias string // when it answered at the usual one, which may be a proxy's
	// detour is in use for as long as the usual address is the one that had failed.
	detour, failed string
}

func newAddresses(self string, given []cluster.Node) *addresses {
	a := &addresses{self: self, given: map[string]string{}, others: map[cluster.NodeID]*whereabouts{}}
	for _, n := range given {
		a.given[n.Name] = n.Addr
	}
	return a
}

// settle forgets the given addresses that the cluster's map has too, so that this node follows when they change.
func (a *addresses) settle(m *cluster.Map) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.settled || m.Provisional() {
		return
	}
	a.settled = true
	for _, n := range m.Nodes {
		if n.Name != a.self && a.given[n.Name] == n.Addr {
			delete(a.given, n.Name)
		}
	}
}

// usual takes a node of the logged map, as do the methods that follow.
func (a *addresses) usual(n *cluster.Node) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, _ := a.lookUp(n)
	return usual
}

func (a *addresses) lookUp(n *cluster.Node) (usual string, w *whereabouts) {
	usual = cmp.Or(a.given[n.Name], n.Addr)
	if a.others[n.ID] == nil {
		a.others[n.ID] = new(whereabouts)
	}
	if w = a.others[n.ID]; w.failed != usual {
		w.detour = ""
	}
	return usual, w
}

// toTry returns the address that is in use, and then any other.
func (a *addresses) toTry(n *cluster.Node) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch usual, w := a.lookUp(n); {
	case w.detour != "":
		return []string{w.detour, usual}
	case w.named != "" && w.named != usual && w.named != w.alias:
		return []string{usual, w.named}
	default:
		return []string{usual}
	}
}

// heard follows any word from a node that names an address. It and reached report whether another is in use now.
func (a *addresses) heard(n *cluster.Node, named string) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, w := a.lookUp(n)
	if named == "" || named != usual && named != w.alias {
		w.named = named
		return false
	}
	changed, w.named, w.detour = w.detour != "", "", ""
	return changed
}

// reached follows a node's welcome at an address.
func (a *addresses) reached(n *cluster.Node, at, named string) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, w := a.lookUp(n)
	before := w.detour
	if at == usual {
		w.alias, w.detour = named, ""
	} else {
		w.detour, w.failed = at, usual
	}
	return w.detour != before
}
