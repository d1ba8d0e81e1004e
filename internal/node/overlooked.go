package node

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

// An overlookedLoss is one that a control leader of release 0.4 has let a shard go on after. A control seat that sees that records it.
type overlookedLoss struct {
	after      uint32 // the last definitions before it, or zero if there is none
	proposedAt time.Duration
}

func (n *Node) watchForOverlookedLoss(former, m *cluster.Map) {
	if defs := former.LatestFeatures(); former.Active < version.Second && !former.Provisional() && m.OverlooksLossSince(defs) {
		n.overlooked = overlookedLoss{after: defs.Version}
	}
}

func (n *Node) recordOverlookedLoss() {
	switch l, m, now := &n.overlooked, n.Map(), n.config.Host.Now(); {
	case l.after == 0:
	case m.Losses.CoverAllAfter(l.after) || n.Replica(cluster.Control) == nil:
		*l = overlookedLoss{}
		n.saveMap(m)
	case now-l.proposedAt >= planEvery && n.agreedTime() != 0:
		l.proposedAt = now
		next := m.Next()
		next.AddOverlookedLoss(n.agreedTime())
		_ = n.ProposeMap(next) // it is repeated
	}
}

// saveMap leaves the map from before an overlooked loss on disk, so that a restart finds that again.
func (n *Node) saveMap(m *cluster.Map) {
	if n.overlooked.after == 0 {
		n.maps.file.Set(m)
	}
}
