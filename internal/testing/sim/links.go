package sim

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
)

// A peerLink is what one node knows of another's map from their handshake. It is made again when a server's would be.
type peerLink struct {
	dialer, receiver *node.Node
	hello            *cluster.Map
	checked          *cluster.Map // the receiver's
	forksMet         uint64
}

// lasts reports that neither end would have closed the link.
func (l *peerLink) lasts(dialer, receiver *node.Node) bool {
	if l == nil || l.dialer != dialer || l.receiver != receiver || l.forksMet != receiver.ForksMet() {
		return false
	}
	theirs, own := dialer.Map(), receiver.Map()
	if theirs.ID != l.hello.ID || theirs.Epochs.Latest() != l.hello.Epochs.Latest() || own != l.checked && refuses(own, l.hello) {
		return false
	}
	l.checked = own
	return true
}

func refuses(own, hello *cluster.Map) bool {
	return !own.Provisional() && own.ID == hello.ID && own.ForksFrom(hello.History())
}

// admits stands for the handshake of a link on which a frame arrives.
func (n *network) admits(from *machine, dialer *node.Node, to *machine) bool {
	pair, receiver := [2]cluster.NodeID{from.id, to.id}, to.node
	to.checkLineage()
	if n.links[pair].lasts(dialer, receiver) {
		return true
	}
	if !refuses(receiver.Map(), dialer.Map()) {
		n.links[pair] = &peerLink{dialer, receiver, dialer.Map(), receiver.Map(), receiver.ForksMet()}
		return true
	}
	delete(n.links, pair)
	receiver.NoteFork(from.name())
	if from.node == dialer && !n.cut[[2]cluster.NodeID{to.id, from.id}] {
		dialer.NoteFork(to.name())
	}
	n.w.ledger.noteFork()
	return false
}

func (m *machine) name() string { return m.w.layout.Node(m.id).Name }

// checkLineage requires each of a process's maps to come from the one before, unless an accepted risk has abandoned that.
// It goes by the stamps, and so shares no rule with the epochs.
func (m *machine) checkLineage() {
	former, present := m.lastMap, m.node.Map()
	if m.lastMap = present; former == nil || former == present || former.Provisional() || !present.Disowns(former.Edition()) {
		return
	}
	accepted := slices.ContainsFunc(present.Epochs, func(e cluster.Epoch) bool { return e.Accepted && uint64(e.At) > former.Version })
	beforeEpochs := present.Epochs == nil && present.Resumed > former.Version && present.Resumed != present.Forked
	if resumedSince := former.Epochs.Latest(); !beforeEpochs && (!accepted || former.Epochs != nil && !slices.Contains(present.Epochs, resumedSince)) {
		m.w.broke("n%d has taken map %d, which is forked from its own %d", m.id, present.Version, former.Version)
	}
}
