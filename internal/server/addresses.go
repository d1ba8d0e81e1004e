package server

import (
	"cmp"
	"sync"

	"example.com/velocity/internal/model/cluster"
)

// addresses says where this node finds the others. A node's usual address is that in --peers, or else the map's. While it fails, there may be a detour:
//
//   - With --peers, it is the map's address, until the given one has answered: the node may have yet to move.
//   - Without, it is one that the node has named for itself, or the control shard may be unable to record a move.
//     That caller may be a machine that was given up, which only --peers can tell.
type addresses struct {
	mu       sync.Mutex
	self     string
	hasPeers bool
	given    map[string]string // by name
	settled  bool              // given has been compared with the cluster's map
	others   map[cluster.NodeID]*whereabouts
}

// whereabouts is what is known of another node.
type whereabouts struct {
	named    string // the address in its latest call
	answered bool   // at the usual one
	detour   string // the one in use, if any
}

func newAddresses(config *Config) *addresses {
	a := &addresses{self: config.Name, hasPeers: len(config.Join) == 0, given: map[string]string{}, others: map[cluster.NodeID]*whereabouts{}}
	for _, n := range config.Map.Nodes {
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

// usual returns a node's usual address. The node must be from the logged map, here and in the methods that follow.
func (a *addresses) usual(n *cluster.Node) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, _, _ := a.lookUp(n)
	return usual
}

// lookUp returns a node's usual address, and the other one that may be tried, if any. It ends a detour that no longer matches
// that.
func (a *addresses) lookUp(n *cluster.Node) (usual, other string, w *whereabouts) {
	if a.others[n.ID] == nil {
		a.others[n.ID] = new(whereabouts)
	}
	usual, w = cmp.Or(a.given[n.Name], n.Addr), a.others[n.ID]
	if !a.hasPeers {
		other = w.named
	} else if !w.answered {
		other = n.Addr
	}
	if other == usual {
		other = ""
	}
	if w.detour != other {
		w.detour = ""
	}
	return usual, other, w
}

// toTry returns the address that is in use, and then any other.
func (a *addresses) toTry(n *cluster.Node) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch usual, other, w := a.lookUp(n); {
	case w.detour != "":
		return []string{other, usual}
	case other != "":
		return []string{usual, other}
	default:
		return []string{usual}
	}
}

// heard notes the address that a node has named for itself in a message. If it has named none, it is where the map says.
// It reports whether another address is in use now.
func (a *addresses) heard(n *cluster.Node, named string) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, _, w := a.lookUp(n)
	before := w.detour
	if w.named = cmp.Or(named, n.Addr); w.named == usual {
		w.detour = ""
	}
	a.lookUp(n)
	return w.detour != before
}

// reached notes that a node has answered at an address. It reports whether another address is in use now.
func (a *addresses) reached(n *cluster.Node, at string) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	usual, _, w := a.lookUp(n)
	before := w.detour
	if w.detour = at; at == usual {
		w.answered, w.detour = true, ""
	}
	return w.detour != before
}
