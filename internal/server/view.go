package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/witness"
)

// A view is the node's map with the addresses that it uses. Only the logged map is ever handed on to be kept.
type view struct {
	*cluster.Map
	digest string       // of all but the addresses
	logged *cluster.Map // as the control shard has it
}

// givenAddrs returns the addresses in this node's settings that differ from the logged map's.
func (s *server) givenAddrs(v *view) map[cluster.NodeID]string {
	addrs := map[cluster.NodeID]string{}
	for _, n := range v.logged.Nodes {
		if addr := s.addresses.usual(&n); addr != n.Addr {
			addrs[n.ID] = addr
		}
	}
	return addrs
}

// addressChanged makes the view again, and has the links follow.
func (s *server) addressChanged() { s.mapChanged(nil) }

// mapChanged publishes a new view of a map, and has the links and coordinators follow it. If the map is nil, or a newer one
// has overtaken it, the view is made again from the present map.
func (s *server) mapChanged(m *cluster.Map) {
	s.viewing.Lock()
	defer s.viewing.Unlock()
	old := s.view.Load()
	if m == nil || old != nil && (old.Version > m.Version || old.logged.Follows(m)) {
		m = old.logged
	}
	s.addresses.settle(m)
	shown := *m
	shown.Nodes = slices.Clone(m.Nodes)
	var names []string
	for i, n := range m.Nodes {
		shown.Nodes[i].Addr, names = s.addresses.toTry(&n)[0], append(names, n.Name)
	}
	next := &view{&shown, digest(names, m.Shards, m.Control, m.Features.AsInFirstVersion()), m}
	s.view.Store(next)
	if old = cmp.Or(old, next); old.ID != m.ID {
		s.bindWitness(m)
	}
	s.peers.follow(old.Map, next.Map)
	if coordinators := s.pool.Load(); coordinators != nil {
		coordinators.Adopt(next.Map)
	}
}

func (s *server) bindWitness(m *cluster.Map) {
	if err := s.witness.Bind(witness.MemberOf(m.ID, s.id)); err != nil {
		s.Log.Error("a witness may still vouch for a former folder of this node, which must not be started again", "error", err)
	}
}

func digest(parts ...any) string {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(parts) // a map's parts always encode
	return hex.EncodeToString(hash.Sum(nil)[:8])
}
