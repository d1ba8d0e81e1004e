package relay

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// A caller begins on any of the gateways. While its own is roomy it keeps to the first half of them, then to the first quarter,
// and so on. All callers have the gateways in one order, so they meet. Once its own is crowded it goes straight back to where it began,
// by a link that it has kept. If that one's threads or network are full too, it takes twice as many nodes for gateways, and in the end all.
// See journal/full-frames.md.

// These let the gateways' meters show what one step has done before the next.
const gatherEvery, widenEvery = time.Second, 300 * time.Millisecond

// gathering is how far a caller has narrowed its choice of gateways.
type gathering struct {
	halvings  int  // a doubling counts as minus one
	narrowest bool // another halving would leave a zone without a gateway
	widest    bool // every node is a gateway
	load      wire.Load
	changedAt time.Duration // when that, or the choice, last changed
	// passedOver are the gateways that are down. Their links are kept, which is how the caller knows that.
	passedOver []cluster.NodeID
}

func (g *gathering) doublings() int { return max(-g.halvings, 0) }

// followLoad is called for each answer, with the node that gave it.
func (r *Relay) followLoad(n *node, now time.Duration) {
	g := &r.gathering
	if n.load != g.load {
		g.load, g.changedAt = n.load, now
	}
	switch lasted, isOwn := now-g.changedAt, n == r.nodes[0]; {
	case (n.load == wire.CrowdedGateway || n.load == wire.FullGateway) && g.halvings > 0:
		g.halvings = 0
	case n.load == wire.FullGateway && isOwn && !g.widest && lasted >= widenEvery:
		g.halvings--
	case n.load == wire.RoomyGateway && isOwn && !g.narrowest && lasted >= gatherEvery:
		g.halvings++
	default:
		return
	}
	g.changedAt = now
	r.arrangeNodes()
}

// putGatheredFirst moves the gateway of a caller that has gathered to the head of its nodes. Those that are down are passed over, as by all callers.
func (r *Relay) putGatheredFirst() {
	g := &r.gathering
	candidates := gateways(r.layout, g.doublings())
	g.widest = len(candidates) == len(r.layout.Nodes)
	isElsewhere := func(n cluster.Node) bool { return n.Zone != r.config.Zone }
	if near := slices.DeleteFunc(slices.Clone(candidates), isElsewhere); r.config.Zone != "" && len(near) > 0 {
		candidates = near
	}
	g.passedOver = g.passedOver[:0]
	candidates = slices.DeleteFunc(candidates, func(n cluster.Node) bool {
		isDown := r.node(n.ID).link == down
		if isDown && g.halvings > 0 {
			g.passedOver = append(g.passedOver, n.ID)
		}
		return isDown
	})
	zones := map[string]bool{}
	for _, n := range candidates {
		zones[n.Zone] = true
	}
	width := max((len(candidates)-1)>>max(g.halvings, 0)+1, len(zones))
	g.narrowest = width == len(zones) && g.halvings >= 0
	if g.halvings <= 0 || width == 0 {
		return
	}
	chosen := slices.MinFunc(candidates[:width], func(a, b cluster.Node) int { return cmp.Compare(draw(r.seed, a.ID), draw(r.seed, b.ID)) })
	n := r.node(chosen.ID)
	r.nodes = slices.Insert(without(r.nodes, n), 0, n)
}
