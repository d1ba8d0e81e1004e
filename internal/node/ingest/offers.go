package ingest

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/replica/delivery"
)

// mostOpenOffers of one kind may wait at a shard. With little memory, an import is hundreds.
const mostOpenOffers = 32

// offers are the rows that this node has for other shards' leaders. Each is repeated until it is taken, or no longer wanted.
type offers struct {
	config  *Config
	next    uint64
	lanes   []*lane
	leaders map[cluster.ShardID]cluster.NodeID // who took the last offer; any other replica passes it on
}

func newOffers(c *Config) offers {
	return offers{config: c, next: c.Host.Rand() >> 1, leaders: map[cluster.ShardID]cluster.NodeID{}}
}

type addressedOffer struct {
	delivery.Offer
	to cluster.ShardID
	// overtakenAt, unless it is zero, is when the home shards may begin to deliver the same rows.
	overtakenAt time.Duration
}

// A lane has the offers of one kind for one shard, oldest first.
type lane struct {
	to     cluster.ShardID
	kind   delivery.OfferKind
	offers []*openOffer
}

// open returns those that may be sent. A backfill keeps to a delivery.Window by itself.
func (l *lane) open() []*openOffer {
	if l.kind == delivery.Backfill {
		return l.offers
	}
	return l.offers[:min(len(l.offers), mostOpenOffers)]
}

type openOffer struct {
	delivery.Offer
	sends  int
	dueAt  time.Duration
	leader cluster.NodeID // as this node's own replica knew it, when the offer was last sent
	wanted func() bool
	done   func(takenOffer)
}

// A takenOffer is how an offer ended.
type takenOffer struct {
	shard      cluster.ShardID
	leader     cluster.NodeID // zero if none took it
	token      uint64
	mapVersion uint64 // the leader's
	at         time.Duration
}

// Offer hands rows to a shard's log, for as long as that is wanted. It calls done later.
func (im *Importer) Offer(id cluster.ShardID, offer delivery.Offer, wanted func() bool, done func(taken bool)) {
	send := func() {
		im.offers.add(addressedOffer{Offer: offer, to: id}, wanted, func(outcome takenOffer) { done(outcome.leader != 0) })
	}
	skipsPace := offer.Rested && !im.pace.rate.harmed
	if offer.Kind == delivery.Backfill && !skipsPace && !im.config.Map().Features.Resharding() { // a move's giver and taker rest by themselves
		im.pace.add(offer, send)
	} else {
		send()
	}
}

// Probe has a shard take an offer without rows, ahead of any that are paced. done gets the version of the map of the leader that took it.
func (im *Importer) Probe(id cluster.ShardID, definitions uint32, wanted func() bool, done func(taken bool, mapVersion uint64)) {
	empty := addressedOffer{Offer: delivery.Offer{Definitions: definitions, Kind: delivery.Backfill}, to: id}
	im.offers.add(empty, wanted, func(outcome takenOffer) { done(outcome.leader != 0, outcome.mapVersion) })
}

func (o *offers) add(offer addressedOffer, wanted func() bool, done func(takenOffer)) {
	o.next++
	offer.Origin, offer.Token = o.config.Self, o.next
	i := slices.IndexFunc(o.lanes, func(l *lane) bool { return l.to == offer.to && l.kind == offer.Kind })
	if i < 0 {
		i, o.lanes = len(o.lanes), append(o.lanes, &lane{to: offer.to, kind: offer.Kind})
	}
	l := o.lanes[i]
	possible := func() bool { return o.config.Map().Shard(offer.to) != nil && wanted() }
	l.offers = append(l.offers, &openOffer{Offer: offer.Offer, wanted: possible, done: done})
	o.sendDue(l)
}

func (o *offers) sendDue(l *lane) {
	now, leader := o.config.Host.Now(), o.config.Leader(l.to)
	for _, offer := range l.open() {
		// An import is repeated seldom, and may have gone with the last leader.
		mayBeLost := l.kind >= delivery.ImportRest && leader != 0 && leader != offer.leader
		if offer.dueAt > now && !mayBeLost || !offer.wanted() {
			continue
		}
		offer.leader = leader
		if offer.sends > 0 {
			delete(o.leaders, l.to)
		}
		offer.sends, offer.dueAt = offer.sends+1, now+l.kind.RepeatAfter(offer.sends)
		o.config.Send(o.recipient(l.to, offer), l.to, offer.Offer)
	}
}

// recipient tries a shard's nodes in turn unless its leader is known.
func (o *offers) recipient(id cluster.ShardID, offer *openOffer) cluster.NodeID {
	to, nodes := cmp.Or(o.config.Leader(id), o.leaders[id]), o.config.Map().Shard(id).Nodes()
	if slices.Contains(nodes, to) {
		return to
	}
	return nodes[(offer.Token+uint64(offer.sends))%uint64(len(nodes))]
}

// Taken tells the node that made an offer that a log here has it.
func (im *Importer) Taken(origin cluster.NodeID, token uint64) {
	im.config.Mail.Send(origin, func(dst []byte) []byte { return binary.AppendUvarint(append(dst, peer.TakenItem), token) })
}

func (o *offers) decodeTaken(from peer.Sender, item codec.Reader) (take func(), _ error) {
	token := item.Uvarint()
	return func() { o.taken(from.ID, token, from.MapVersion) }, item.Err()
}

func (o *offers) taken(leader cluster.NodeID, token, mapVersion uint64) {
	for _, l := range o.lanes {
		if i := slices.IndexFunc(l.open(), func(offer *openOffer) bool { return offer.Token == token }); i >= 0 {
			done := l.offers[i].done
			l.offers, o.leaders[l.to] = slices.Delete(l.offers, i, i+1), leader
			o.sendDue(l)
			done(takenOffer{l.to, leader, token, mapVersion, o.config.Host.Now()})
			return
		}
	}
}

// tick ends the offers that are no longer wanted, and repeats those that are due.
func (o *offers) tick() {
	var ended []*openOffer
	for _, l := range o.lanes {
		l.offers = slices.DeleteFunc(l.offers, func(offer *openOffer) bool {
			if offer.wanted() {
				return false
			}
			ended = append(ended, offer)
			return true
		})
		o.sendDue(l)
	}
	o.lanes = slices.DeleteFunc(o.lanes, func(l *lane) bool { return len(l.offers) == 0 })
	for _, offer := range ended {
		offer.done(takenOffer{})
	}
}
