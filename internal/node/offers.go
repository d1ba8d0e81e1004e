package node

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/shard"
)

const (
	offerTimeout      = time.Second
	wholeOfferTimeout = 10 * time.Second
)

// offers are the rows that this node has handed to other shards' leaders, and hasn't heard back about.
type offers struct {
	mu      sync.Mutex
	next    uint64
	open    []openOffer
	leaders map[cluster.ShardID]cluster.NodeID // who took the last offer; any other replica passes it on
}

type openOffer struct {
	token   uint64
	shard   cluster.ShardID
	expires time.Duration
	done    func(taken bool)
}

func (n shardHost) Offer(id cluster.ShardID, offer shard.Offer, done func(taken bool)) {
	timeout := offerTimeout
	if offer.Whole {
		timeout = wholeOfferTimeout
	}
	o := &n.offers
	o.mu.Lock()
	o.next++
	offer.Origin, offer.Token = n.config.ID, o.next
	o.open = append(o.open, openOffer{offer.Token, id, n.config.Host.Now() + timeout, done})
	to, nodes := o.leaders[id], n.Map().Shard(id).Nodes()
	o.mu.Unlock()
	if local := n.layout.Load().replica(id); local != nil {
		if leader := local.Leader(); leader != 0 {
			to = leader
		}
	}
	if !slices.Contains(nodes, to) {
		to = nodes[n.config.Host.Rand()%uint64(len(nodes))]
	}
	n.Send(to, id, offer)
}

func (n shardHost) Taken(origin cluster.NodeID, token uint64) {
	n.sendItem(origin, func(dst []byte) []byte { return binary.AppendUvarint(append(dst, takenItem), token) })
}

func (n *Node) offerTaken(leader cluster.NodeID, token uint64) {
	n.endOffers(leader, func(o openOffer) bool { return o.token == token })
}

func (n *Node) expireOffers() {
	now := n.config.Host.Now()
	n.endOffers(0, func(o openOffer) bool { return o.expires < now })
}

// endOffers ends the matching offers: as taken by a leader, or with none as failed.
func (n *Node) endOffers(leader cluster.NodeID, matches func(openOffer) bool) {
	o := &n.offers
	var ended []openOffer
	o.mu.Lock()
	o.open = slices.DeleteFunc(o.open, func(offer openOffer) bool {
		if !matches(offer) {
			return false
		}
		if o.leaders == nil {
			o.leaders = map[cluster.ShardID]cluster.NodeID{}
		}
		o.leaders[offer.shard] = leader
		ended = append(ended, offer)
		return true
	})
	o.mu.Unlock()
	for _, offer := range ended {
		offer.done(leader != 0)
	}
}
