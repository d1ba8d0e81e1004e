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
// by a link that it has kept. See journal/full-frames.md.

// gatherEvery lets the gateways' meters show what one halving has done before the next.
const gatherEvery = time.Second

// gathering is how far a caller has narrowed its choice of gateways.
type gathering struct {
	halvings  int
	narrowest bool // another halving would leave a zone without a gateway
	changedAt time.Duration
}

// followLoad is called for each answer, with the node that gave it.
func (r *Relay) followLoad(n *node, now time.Duration) {
	switch g := &r.gathering; {
	case n.load == wire.CrowdedGateway && g.halvings > 0:
		g.halvings = 0
	case n.load != wire.RoomyGateway:
		g.changedAt = now
		return
	case n == r.nodes[0] && !g.narrowest && now-g.changedAt >= gatherEvery:
		g.halvings++
	default:
		return
	}
	r.gathering.changedAt = now
	r.arrangeNodes()
}

// putGatheredFirst moves a gathering caller's gateway to the head of its nodes. Those that are down are passed over, as by all callers.
func (r *Relay) putGatheredFirst() {
	candidates := gateways(r.layout.Nodes)
	isElsewhere := func(n cluster.Node) bool { return n.Zone != r.config.Zone }
	if near := slices.DeleteFunc(slices.Clone(candidates), isElsewhere); r.config.Zone != "" && len(near) > 0 {
		candidates = near
	}
	candidates = slices.DeleteFunc(candidates, func(n cluster.Node) bool { return r.node(n.ID).link == down })
	zones := map[string]bool{}
	for _, n := range candidates {
		zones[n.Zone] = true
	}
	g := &r.gathering
	width := max((len(candidates)-1)>>g.halvings+1, len(zones))
	g.narrowest = width == len(zones)
	if g.halvings == 0 || width == 0 {
		return
	}
	chosen := slices.MinFunc(candidates[:width], func(a, b cluster.Node) int { return cmp.Compare(draw(r.seed, a.ID), draw(r.seed, b.ID)) })
	n := r.node(chosen.ID)
	r.nodes = slices.Insert(without(r.nodes, n), 0, n)
}
