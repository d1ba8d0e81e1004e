package ingest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/peer"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/message"
)

// ErrStandby is the refusal of events that don't come from a backup.
var ErrStandby = errors.New("this cluster is a standby, and takes events only from a backup; send them to the active cluster")

var (
	errNewerDefinitions = errors.New("the events were encoded under definitions that this node doesn't have yet")
	errImportTimedOut   = errors.New("a shard didn't take its events in time")
)

// Config connects an Importer to its node. The functions are called on the loop, and Map in jobs too.
type Config struct {
	Self cluster.NodeID
	Host host.Loop
	Map  func() *cluster.Map
	Mail peer.Mail
	// Send passes a message to a node's replica of a shard.
	Send func(to cluster.NodeID, id cluster.ShardID, m message.Message)
	// Leader returns zero unless this node has a replica of the shard that knows its leader.
	Leader func(cluster.ShardID) cluster.NodeID
	// AgreedTime returns the time if a majority has just confirmed this node's clock, and otherwise zero.
	AgreedTime func() int64
	// MemoryShare returns what each replica's counters may use.
	MemoryShare func() int64
	// Refusal returns why the node can't begin an import now, or nil.
	Refusal func() error
}

// An Importer hands rows to their shards. It is the delivery.Node of its node's replicas.
type Importer struct {
	config  Config
	offers  offers
	pace    importPace
	takenAt map[cluster.ShardID]time.Duration // when each last took any
	taken   atomic.Uint64                     // offers, by all of them
}

// New returns an Importer with nothing to do, which handles its kind of mail.
func New(config Config) *Importer {
	im := &Importer{config: config, pace: importPace{loop: config.Host}, takenAt: map[cluster.ShardID]time.Duration{}}
	im.offers = newOffers(&im.config)
	config.Mail.Handle(peer.TakenItem, im.offers.decodeTaken)
	return im
}

// Tick repeats the offers that are due, and sets the pace by the node's totals.
func (im *Importer) Tick(totals *traffic.Totals) {
	im.offers.tick()
	im.pace.tick(totals, im.config.Host.Busy(), im.config.Map().Coverage.Standby != nil)
}

// Import logs encoded events of any age, and calls done once every one of their keys has them.
func (im *Importer) Import(events [][]byte, done func(error)) {
	if err := im.config.Refusal(); err != nil {
		done(err)
		return
	}
	h, agreed, step := im.config.Host, im.config.AgreedTime(), im.OfferSize()
	h.Go(im.BulkPriority(), func() {
		split := newSplit(im.config.Map(), agreed, step, events)
		err := split.addAll(events, func() { h.Pace(host.Stream) })
		h.After(0, func() {
			if err != nil {
				done(err)
				return
			}
			im.deliver(split, func(err error) {
				if err != nil && im.outdated(split.layout) {
					im.Import(events, done) // what has been logged counts once
				} else {
					done(err)
				}
			})
		})
	})
}

// NewSplit returns an empty one under the present map, for DeliverLacking.
func (im *Importer) NewSplit() *Split {
	return newSplit(im.config.Map(), im.config.AgreedTime(), im.OfferSize(), nil)
}

// outdated reports that shards may no longer take rows that were divided under a map.
func (im *Importer) outdated(under *cluster.Map) bool {
	m := im.config.Map()
	retired := func(s cluster.Shard) bool { return m.Shard(s.ID) == nil }
	fenced := delivery.Offer{Definitions: under.Features.Version, Kind: delivery.ImportHome}.IsFencedBy(m)
	return fenced || under.Features.Version < m.Features.Routing.Since || slices.ContainsFunc(under.Shards, retired)
}

// deliver sends events to their other shards only once their home shards' logs have them. Those take over if this
// node stops, so an interrupted import leaves every event on all its keys or on none.
func (im *Importer) deliver(split *Split, done func(error)) {
	c, rest := &im.config, split.offers(delivery.ImportRest)
	im.offerAll(split.offers(delivery.ImportHome), done, func(homes []takenOffer) {
		first := c.Host.Now()
		for _, home := range homes {
			first = min(first, home.at)
		}
		for i := range rest {
			rest[i].overtakenAt = first + delivery.DirectFor*3/4
		}
		im.offerAll(rest, done, func([]takenOffer) {
			for _, home := range homes {
				c.Send(home.leader, home.shard, delivery.Delivered{Origin: c.Self, Token: home.token})
			}
			done(nil)
		})
	})
}

// DeliverLacking is for events that the shards may have already. They log only the rows that they lack.
func (im *Importer) DeliverLacking(split *Split, done func(error)) {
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

// offerAll makes offers side by side, and ends in one call, of failed or of then.
func (im *Importer) offerAll(offers []addressedOffer, failed func(error), then func([]takenOffer)) {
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
func (im *Importer) offer(offer addressedOffer, done func(takenOffer)) {
	h := im.config.Host
	im.pace.add(offer.Offer, func() {
		began := h.Now()
		if offer.overtakenAt != 0 && began > offer.overtakenAt && len(offer.Rows) > 0 {
			offer.Kind = delivery.Delivery // so that only the rows which are lacking are logged
		}
		wanted := func() bool {
			m := im.config.Map()
			return h.Now()-max(began, im.takenAt[offer.to]) < delivery.LongestOffer && offer.Definitions >= m.Features.Routing.Since && !offer.IsFencedBy(m)
		}
		im.offers.add(offer, wanted, func(outcome takenOffer) {
			if outcome.leader != 0 {
				im.takenAt[offer.to] = h.Now()
				im.taken.Add(1)
			}
			done(outcome)
		})
	})
}

// stuckAfter is for a node that is stuck. A shard that takes nothing ends an import sooner, and waiting for its turn never does.
const stuckAfter = 10 * time.Minute

// Await blocks another thread than the loop until an import is done, or until no shard has taken anything for long.
func (im *Importer) Await(ctx context.Context, done <-chan error) error {
	return awaitWhileRising(ctx, done, &im.taken, stuckAfter)
}

// awaitWhileRising gives up on an import once a count has stood still for a whole span.
func awaitWhileRising(ctx context.Context, done <-chan error, count *atomic.Uint64, span time.Duration) error {
	for {
		before := count.Load()
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(span):
		}
		if count.Load() == before {
			return errImportTimedOut
		}
	}
}
