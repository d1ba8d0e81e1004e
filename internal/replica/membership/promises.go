package membership

import (
	"slices"

	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// A resume may go on without this replica's log ever showing it. So before it does, each replica saves the others' promises
// in its note. It can then find out any folder that a node had left behind by then, be it for a copy or for an empty one.

// promisesIn returns the other nodes' promises in a ballot.
func (s *self) promisesIn(m ballot) (promises []trust.Promise) {
	for _, id := range m.promised {
		if core.NodeOf(id) != s.Self {
			promises = append(promises, trust.Promise{ID: id, Term: m.term})
		}
	}
	return promises
}

// notePromises keeps a ballot's promises. It keeps only the latest promise of each of the cluster's nodes.
func (ps *peers) notePromises(m ballot) {
	for _, latest := range ps.promisesIn(m) {
		ps.promises = append(slices.DeleteFunc(ps.promises, func(p trust.Promise) bool {
			node := core.NodeOf(p.ID)
			return node == core.NodeOf(latest.ID) || p.Term != m.term && ps.Node.Map().Node(node) == nil
		}), latest)
	}
}

func (s *self) hasSavedPromises(m ballot) bool {
	if !s.IsOpen() {
		return false
	}
	saved := s.savedNote().promises
	return !slices.ContainsFunc(s.promisesIn(m), func(p trust.Promise) bool { return !slices.Contains(saved, p) })
}
