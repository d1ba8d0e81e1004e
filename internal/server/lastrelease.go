package server

import (
	"context"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/transport/link"
)

// A relayRule makes the clients of release 0.5 relay all their calls, once the features have a feature.CountingNovelty.
//
// Such a client relays whenever a welcome says that it may not hash. So the node says that from then on, and closes the links
// on which it has said otherwise. The rule only keeps those clients served: node.Session declines any frame that one has misrouted.
type relayRule struct {
	inForce context.Context // is done from then on
	enforce context.CancelFunc
}

func newRelayRule() relayRule {
	inForce, enforce := context.WithCancel(context.Background())
	return relayRule{inForce, enforce}
}

// follow puts the rule in force if a map's features need it. It ignores a provisional map, whose features are only those in
// the node's own settings.
func (r relayRule) follow(m *cluster.Map) {
	if !m.Provisional() && feature.CountingNovelty(m.LatestFeatures()) != "" {
		r.enforce()
	}
}

// binds reports whether a welcome must say that its caller may not hash.
func (r relayRule) binds(h *link.Hello) bool {
	return h.Relay && isOfLastRelease(h) && r.inForce.Err() != nil
}

// watch closes a link once its welcome has become outdated, unless stop is called before.
func (r relayRule) watch(conn *link.Conn, h *link.Hello, w *link.Welcome) (stop func() bool) {
	if !h.Relay || !isOfLastRelease(h) || !w.MayHash {
		return func() bool { return false }
	}
	return context.AfterFunc(r.inForce, conn.Close)
}

func isOfLastRelease(h *link.Hello) bool { return h.Speaks < version.Third }
