package node

import (
	"context"
	"errors"
	"sync/atomic"

	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica/delivery"
)

const importAttempts = 6

var (
	errNewerDefinitions = errors.New("the events were encoded under definitions that this node doesn't have yet")
	errImportTimedOut   = errors.New("a shard didn't take its events in time")
)

// Import logs encoded events of any age, and returns once every one of their keys has them.
func (n *Node) Import(ctx context.Context, events [][]byte) error {
	return await(ctx, func(done func(error)) { n.StartImport(events, done) })
}

// StartImport is Import without the wait. Events go to their other shards only once their home shards' logs have them,
// and those take over if this node stops, so an interrupted import leaves every event on all its keys or on none.
func (n *Node) StartImport(events [][]byte, done func(error)) {
	if n.journal.nearlyFull() {
		done(errNearlyFull)
		return
	}
	n.config.Host.Go(host.Stream, func() {
		split := newImportSplit(n.Map(), n.agreedTime(), events)
		if err := split.addAll(events, func() { n.config.Host.Pace(host.Stream) }); err != nil {
			done(err)
			return
		}
		rest := split.offers(delivery.ImportRest)
		n.offerAll(split.offers(delivery.ImportHome), done, func(homes []takenOffer) {
			n.offerAll(rest, done, func([]takenOffer) {
				for _, home := range homes {
					shardHost{n}.Send(home.leader, home.shard, delivery.Delivered{Origin: n.config.ID, Token: home.token})
				}
				done(nil)
			})
		})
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
func (n *Node) offerAll(offers []addressedOffer, failed func(error), then func([]takenOffer)) {
	taken := make([]takenOffer, len(offers))
	var waiting atomic.Int64
	var untaken atomic.Bool
	finish := func() {
		switch {
		case waiting.Add(-1) > 0:
		case untaken.Load():
			failed(errImportTimedOut)
		default:
			then(taken)
		}
	}
	waiting.Store(int64(len(offers)) + 1)
	for i, offer := range offers {
		n.offerRepeatedly(offer, importAttempts, func(outcome takenOffer) {
			if taken[i] = outcome; outcome.leader == 0 {
				untaken.Store(true)
			}
			finish()
		})
	}
	finish()
}

func (n *Node) offerRepeatedly(offer addressedOffer, attempts int, done func(takenOffer)) {
	ended := func(outcome takenOffer) {
		if outcome.leader != 0 || attempts == 1 {
			done(outcome)
		} else {
			n.offerRepeatedly(offer, attempts-1, done)
		}
	}
	n.paceOffer(offer.Offer, func() { n.offer(offer, ended) })
}
