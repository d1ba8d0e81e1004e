package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/writelog"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
)

// ErrStandby is the refusal of events that don't come from a backup.
var ErrStandby = errors.New("this cluster is a standby, and takes events only from a backup; send them to the active cluster")

var (
	errNewerDefinitions = errors.New("the events were encoded under definitions that this node doesn't have yet")
	errNoLease          = errors.New("the cluster's lease has ended, so it stores no events; see \"velocity status\"")
	errImportTimedOut   = errors.New("a shard didn't take its events in time")
)

// stuckImportAfter is for a node that is stuck. A shard that takes nothing ends an import sooner, and waiting for its turn never does.
const stuckImportAfter = 10 * time.Minute

// An importer hands imported events to their shards.
type importer struct {
	node    *Node
	pace    importPace
	takenAt map[cluster.ShardID]time.Duration // when each last took any
	taken   atomic.Uint64                     // offers, by all of them
}

func newImporter(n *Node) importer {
	return importer{node: n, pace: importPace{loop: n.config.Host}, takenAt: map[cluster.ShardID]time.Duration{}}
}

// StartImport logs encoded events of any age, and calls done once every one of their keys has them.
func (n *Node) StartImport(events [][]byte, done func(error)) {
	if n.wal.NearlyFull() {
		done(writelog.ErrNearlyFull)
		return
	}
	if m := n.Map(); m.Coverage.Standby == nil && n.lacksLease(m, n.config.Host.Wall()) {
		done(errNoLease)
		return
	}
	h, agreed, step := n.config.Host, n.agreedTime(), shardHost{n}.OfferSize()
	h.Go(shardHost{n}.BulkPriority(), func() {
		split := newImportSplit(n.Map(), agreed, step, events)
		err := split.addAll(events, func() { h.Pace(host.Stream) })
		h.After(0, func() {
			if err != nil {
				done(err)
				return
			}
			n.importer.deliver(split, func(err error) {
				if err != nil && n.importer.outdated(split.layout) {
					n.StartImport(events, done) // what has been logged counts once
				} else {
					done(err)
				}
			})
		})
	})
}

// outdated reports that shards may no longer take rows that were divided under a map.
func (im *importer) outdated(under *cluster.Map) bool {
	m := im.node.Map()
	retired := func(s cluster.Shard) bool { return m.Shard(s.ID) == nil }
	fenced := delivery.Offer{Definitions: under.Features.Version, Kind: delivery.ImportHome}.IsFencedBy(m)
	return fenced || under.Features.Version < m.Features.Routing.Since || slices.ContainsFunc(under.Shards, retired)
}

// deliver sends events to their other shards only once their home shards' logs have them. Those take over if this
// node stops, so an interrupted import leaves every event on all its keys or on none.
func (im *importer) deliver(split *importSplit, done func(error)) {
	n, rest := im.node, split.offers(delivery.ImportRest)
	im.offerAll(split.offers(delivery.ImportHome), done, func(homes []takenOffer) {
		first := n.config.Host.Now()
		for _, home := range homes {
			first = min(first, home.at)
		}
		for i := range rest {
			rest[i].overtakenAt = first + delivery.DirectFor*3/4
		}
		im.offerAll(rest, done, func([]takenOffer) {
			for _, home := range homes {
				shardHost{n}.Send(home.leader, home.shard, delivery.Delivered{Origin: n.config.ID, Token: home.token})
			}
			done(nil)
		})
	})
}

// deliverLacking is for events that the shards may have already. They log only the rows that they lack.
func (im *importer) deliverLacking(split *importSplit, done func(error)) {
	deliveries := func(kind delivery.OfferKind) []addressedOffer {
		offers := slices.DeleteFunc(split.offers(kind), func(o addressedOffer) bool { return len(o.Rows) == 0 })
		for i := range offers {
			offers[i].Kind = delivery.Delivery
		}
		return offers
	}
	im.offerAll(deliveries(delivery.ImportHome), done, func([]takenOffer) {
		im.offerAll(deliveries(delivery.ImportRest), done, func([]takenOffer) { done(nil) })
	})
}

// agreedTime returns the time if a majority of some shard has just confirmed this node's clock, and otherwise zero.
func (n *Node) agreedTime() int64 {
	for _, r := range n.replicas() {
		if agreed := r.AgreedTime(); agreed != 0 {
			return agreed
		}
	}
	return 0
}

// offerAll makes offers side by side, and ends in one call, of failed or of then.
func (im *importer) offerAll(offers []addressedOffer, failed func(error), then func([]takenOffer)) {
	taken, waiting := make([]takenOffer, len(offers)), len(offers)+1
	finish := func() {
		switch waiting--; {
		case waiting > 0:
		case slices.ContainsFunc(taken, func(outcome takenOffer) bool { return outcome.leader == 0 }):
			failed(errImportTimedOut)
		default:
			then(taken)
		}
	}
	for i, offer := range offers {
		im.offer(offer, func(outcome takenOffer) {
			taken[i] = outcome
			finish()
		})
	}
	finish()
}

// offer gives up once its shard has taken nothing for as long as an offer may take.
func (im *importer) offer(offer addressedOffer, done func(takenOffer)) {
	h := im.node.config.Host
	im.pace.add(offer.Offer, func() {
		began := h.Now()
		if offer.overtakenAt != 0 && began > offer.overtakenAt && len(offer.Rows) > 0 {
			offer.Kind = delivery.Delivery // so that only the rows which are lacking are logged
		}
		wanted := func() bool {
			m := im.node.Map()
			return h.Now()-max(began, im.takenAt[offer.to]) < delivery.LongestOffer && offer.Definitions >= m.Features.Routing.Since && !offer.IsFencedBy(m)
		}
		im.node.offers.add(offer, wanted, func(outcome takenOffer) {
			if outcome.leader != 0 {
				im.takenAt[offer.to] = h.Now()
				im.taken.Add(1)
			}
			done(outcome)
		})
	})
}
