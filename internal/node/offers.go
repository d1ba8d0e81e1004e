package node

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/delivery"
)

// offers are the rows that this node has handed to other shards' leaders, and hasn't heard back about.
type offers struct {
	node    *Node
	next    uint64
	open    []openOffer
	leaders map[cluster.ShardID]cluster.NodeID // who took the last offer; any other replica passes it on
	// took is how long each shard's last offer took, in time or not. Without it, a shard that is slower than an offer's
	// timeout would log the same rows again and again, and never be heard.
	took map[cluster.ShardID]time.Duration
}

func newOffers(n *Node) offers {
	return offers{
		node: n, next: n.config.Host.Rand() >> 1, leaders: map[cluster.ShardID]cluster.NodeID{}, took: map[cluster.ShardID]time.Duration{},
	}
}

type addressedOffer struct {
	delivery.Offer
	to cluster.ShardID
}

type openOffer struct {
	token           uint64
	shard           cluster.ShardID
	sentAt, expires time.Duration
	done            func(takenOffer) // nil once it has expired
}

// A takenOffer is how an offer ended.
type takenOffer struct {
	shard  cluster.ShardID
	leader cluster.NodeID // zero if none took it
	token  uint64
}

func (n shardHost) Offer(id cluster.ShardID, offer delivery.Offer, done func(taken bool)) {
	n.offers.send(addressedOffer{offer, id}, func(outcome takenOffer) { done(outcome.leader != 0) })
}

func (o *offers) send(offer addressedOffer, done func(takenOffer)) {
	n, id := o.node, offer.to
	o.next++
	offer.Origin, offer.Token = n.config.ID, o.next
	now, patience := n.config.Host.Now(), max(offer.Kind.Timeout(), min(2*o.took[id], delivery.LongestOffer))
	o.open = append(o.open, openOffer{offer.Token, id, now, now + patience, done})
	to, nodes := o.leaders[id], n.Map().Shard(id).Nodes()
	if local := n.Replica(id); local != nil {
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
	n.outbox.send(origin, func(dst []byte) []byte { return binary.AppendUvarint(append(dst, takenItem), token) })
}

func (o *offers) taken(leader cluster.NodeID, token uint64) {
	i := slices.IndexFunc(o.open, func(offer openOffer) bool { return offer.token == token })
	if i < 0 {
		return
	}
	offer := o.open[i]
	o.open = slices.Delete(o.open, i, i+1)
	o.leaders[offer.shard], o.took[offer.shard] = leader, o.node.config.Host.Now()-offer.sentAt
	if offer.done != nil {
		offer.done(takenOffer{offer.shard, leader, token})
	}
}

// expire ends overdue offers as failed, and remembers them for a while in case they were only slow.
func (o *offers) expire() {
	now := o.node.config.Host.Now()
	var failed []openOffer
	for i := range o.open {
		if offer := &o.open[i]; offer.done != nil && offer.expires < now {
			failed, offer.done = append(failed, *offer), nil
			delete(o.leaders, offer.shard)
		}
	}
	o.open = slices.DeleteFunc(o.open, func(offer openOffer) bool { return offer.sentAt+delivery.LongestOffer < now && offer.done == nil })
	for _, offer := range failed {
		offer.done(takenOffer{shard: offer.shard, token: offer.token})
	}
}
