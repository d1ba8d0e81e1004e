package node

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/shard"
)

// offers are the rows that this node has handed to other shards' leaders, and hasn't heard back about.
type offers struct {
	mu      sync.Mutex
	next    uint64
	open    []openOffer
	leaders map[cluster.ShardID]cluster.NodeID // who took the last offer; any other replica passes it on
}

type addressedOffer struct {
	shard.Offer
	to cluster.ShardID
}

type openOffer struct {
	token   uint64
	shard   cluster.ShardID
	expires time.Duration
	done    func(takenOffer)
}

// A takenOffer is how an offer ended.
type takenOffer struct {
	shard  cluster.ShardID
	leader cluster.NodeID // zero if none took it
	token  uint64
}

func (n shardHost) Offer(id cluster.ShardID, offer shard.Offer, done func(taken bool)) {
	n.offer(addressedOffer{offer, id}, func(outcome takenOffer) { done(outcome.leader != 0) })
}

func (n *Node) offer(offer addressedOffer, done func(takenOffer)) {
	o, id := &n.offers, offer.to
	o.mu.Lock()
	o.next++
	offer.Origin, offer.Token = n.config.ID, o.next
	o.open = append(o.open, openOffer{offer.Token, id, n.config.Host.Now() + offer.Kind.Timeout(), done})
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
	shardHost{n}.Send(to, id, offer.Offer)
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
		offer.done(takenOffer{offer.shard, leader, offer.token})
	}
}
