package shard

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

const (
	// maxOfferBytes is about the most that is proposed at once.
	maxOfferBytes = 1 << 20
	// ImportStep is about the most of an import that is proposed at once. Live rows queue behind two steps at most.
	ImportStep = 256 << 10
	// backfillPatience lets the passes of many shards share a write to the log.
	backfillPatience = 75 * time.Millisecond
	// LongestOffer is how long a leader waits for a proposed offer to have its effect, and its origin listens for that.
	LongestOffer = time.Minute
)

// An OfferKind says where rows come from. A leader takes the earlier kinds first.
type OfferKind uint8

// The kinds.
const (
	Delivery   OfferKind = iota // another shard's Forward rows
	Backfill                    // rows for new families
	ImportRest                  // the other rows of events whose ImportHome is in the log; there may be none
	ImportHome                  // whole events, marked Forward, which the origin escorts to their other shards
)

// Timeout returns how long an offer's origin waits for it to be taken, unless it knows the shard to be slow.
func (k OfferKind) Timeout() time.Duration {
	if k >= ImportRest {
		return 10 * time.Second
	}
	return time.Second
}

// An Offer asks a shard's leader to log rows that no replica holds as pending.
type Offer struct {
	Origin      cluster.NodeID // the node sets Origin and Token
	Token       uint64
	Definitions uint32
	Kind        OfferKind
	Rows        []byte
}

// Append implements Message.
func (m Offer) Append(dst []byte) []byte {
	return append(appendMessage(dst, offerKind, uint64(m.Origin), m.Token, uint64(m.Definitions), uint64(m.Kind)), m.Rows...)
}

// offers wait at a leader, by kind and then in order of arrival.
type offers struct {
	list          []queuedOffer
	backfillSince time.Duration // when the oldest Backfill came, or zero
	taking        bool

	crowdedSince time.Duration
	importedAt   time.Duration // when this replica last applied imported rows, or zero
}

type queuedOffer struct {
	Offer
	expires time.Duration
	entries int // once it is packed
}

func (m Offer) receive(r *Replica, from cluster.NodeID) {
	if leader := r.group.Leader(); leader != r.id {
		if leader != 0 && from == m.Origin {
			r.send(nodeOf(leader), m)
		}
		return
	}
	if r.defs == nil || m.Definitions > r.defs.Version {
		return
	}
	q, now := &r.offers, r.Host.Now()
	place := len(q.list)
	for place > 0 && q.list[place-1].Kind > m.Kind {
		place--
	}
	q.list = slices.Insert(q.list, place, queuedOffer{Offer: m, expires: now + m.Kind.Timeout()})
	if m.Kind == Backfill {
		q.backfillSince = cmp.Or(q.backfillSince, now)
	}
	r.takeOffersIfDue()
}

// reviewOffers drops the offers that their origins have given up, and passes the rest on if another replica leads now.
func (r *Replica) reviewOffers() {
	q, now := &r.offers, r.Host.Now()
	q.list = slices.DeleteFunc(q.list, func(m queuedOffer) bool { return m.expires < now })
	if r.group.Leading() {
		r.takeOffersIfDue()
		return
	}
	for _, m := range q.list {
		m.receive(r, m.Origin)
	}
	q.list = nil
}

func (r *Replica) takeOffersIfDue() {
	if q := &r.offers; !q.taking && slices.ContainsFunc(q.list, r.mayTake) {
		q.taking = true
		r.Host.Go(host.Urgent, func() {
			r.Lock()
			for q.taking {
				q.taking = r.group != nil && r.takeOffers()
			}
			r.Unlock()
		})
	}
}

func (r *Replica) mayTake(m queuedOffer) bool {
	switch {
	case !r.led(r.Host.Now()): // a leader that is cut off would log every repeat of an offer
		return false
	case m.Kind >= ImportRest:
		return r.group.Unapplied() < ImportStep && !r.anyCrowded()
	case m.Kind == Backfill && r.Host.Now()-r.offers.backfillSince < backfillPatience:
		return false
	}
	return !r.group.Congested()
}

// takeOffers proposes a step's worth of offers, and reports whether it did. It packs them without the lock.
func (r *Replica) takeOffers() bool {
	step := r.nextOffers()
	if len(step) == 0 {
		return false
	}
	group, packer := r.group, rowPacker{logTime: r.agreedTime(), erasures: r.erasures}
	r.Unlock()
	step = packer.addOffers(step)
	r.Lock()
	if r.group != group || r.erasures != packer.erasures || len(step) == 0 {
		return false
	}
	last, ok := group.Propose(packer.entries...)
	if !ok {
		return false
	}
	index := last - uint64(len(packer.entries))
	for _, m := range step {
		first := index + 1
		index += uint64(m.entries)
		m.Rows = nil // the waits that follow must not keep them in memory
		r.acknowledge(m.Offer, first, index)
	}
	return true
}

func (r *Replica) nextOffers() (step []queuedOffer) {
	if !r.group.Leading() {
		return nil
	}
	q, size := &r.offers, 0
	q.list = slices.DeleteFunc(q.list, func(m queuedOffer) bool {
		if size >= ImportStep || !r.mayTake(m) {
			return false
		}
		step, size = append(step, m), size+len(m.Rows)
		return true
	})
	if !slices.ContainsFunc(q.list, func(m queuedOffer) bool { return m.Kind == Backfill }) {
		q.backfillSince = 0
	}
	return step
}

// addOffers gives each offer at least one entry of its own, and returns those that are well formed.
func (p *rowPacker) addOffers(step []queuedOffer) (packed []queuedOffer) {
	for _, m := range step {
		before := len(p.entries)
		p.begin()
		if event.EachRow(m.Rows, p.add) != nil {
			p.entries = p.entries[:before]
			continue
		}
		m.entries = len(p.entries) - before
		packed = append(packed, m)
	}
	return packed
}

// acknowledge tells an offer's origin once the entries that were just proposed for it have had their effect.
func (r *Replica) acknowledge(m Offer, first, last uint64) {
	term, id, expires := r.group.Term(), r.id, r.Host.Now()+LongestOffer
	// An entry applied while its proposer still leads the same term is the one that was proposed.
	applied := func() bool { return r.applied >= last && r.id == id && r.group.Term() == term }
	taken := func() { r.later(func() { r.Node.Taken(m.Origin, m.Token) }) }
	if m.Kind != ImportHome {
		// No replica holds these rows as pending, so a read is sure to count them only once a majority has applied them.
		r.await(awaited{applied, expires, func() {
			r.await(awaited{func() bool { return r.savedByMajority(last) }, expires, taken})
		}})
		return
	}
	e := r.expectEscort(m, first, last)
	r.await(awaited{applied, expires, func() {
		if r.defs.Version == m.Definitions {
			taken()
			return
		}
		// The origin knows nothing of the newer families, and their backfill may have ended before these entries.
		e.abandon()
		r.await(awaited{func() bool { return r.deliveredThrough(last) }, expires, taken})
	}})
}
