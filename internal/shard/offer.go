package shard

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
)

const (
	// maxOfferBytes is about the most that is proposed at once.
	maxOfferBytes = 1 << 20
	offerTimeout  = time.Minute
	offerPatience = 75 * time.Millisecond
)

// An Offer asks a shard's leader to log rows that no replica holds as pending: another shard's delivery, or an import.
type Offer struct {
	Origin      cluster.NodeID // the node sets Origin and Token
	Token       uint64
	Definitions uint32
	// Whole delays the acknowledgement until the rows marked Forward have reached their other shards too.
	Whole bool
	// Patient lets the rows wait for others, so that they share a write to the log.
	Patient bool
	Rows    []byte
}

// Append implements Message.
func (m Offer) Append(dst []byte) []byte {
	dst = appendMessage(dst, offerKind, uint64(m.Origin), m.Token, uint64(m.Definitions))
	return append(codec.AppendBool(codec.AppendBool(dst, m.Whole), m.Patient), m.Rows...)
}

func (m Offer) receive(r *Replica, from cluster.NodeID) {
	if leader := r.group.Leader(); leader != r.id {
		if leader != 0 && from == m.Origin {
			r.send(nodeOf(leader), m)
		}
		return
	}
	if m.Patient || m.Whole && r.group.Congested() { // a dropped import is offered again only after many seconds
		r.patientOffers.add(m, r.Host.Now())
		return
	}
	if r.defs == nil || m.Definitions > r.defs.Version || r.group.Congested() {
		return
	}
	packer := rowPacker{logTime: r.agreedTime(), erasures: r.erasures}
	err := event.EachRow(m.Rows, func(row *event.Row) error {
		packer.add(row)
		return nil
	})
	if err != nil || packer.entries == nil {
		return
	}
	if index, ok := r.group.Propose(packer.entries...); ok {
		m.acknowledgeAfter(r, index)
	}
}

// acknowledgeAfter tells the offer's origin once the entries that were proposed up to index count on every read.
func (m Offer) acknowledgeAfter(r *Replica, index uint64) {
	m.Rows = nil // the wait below must not keep them in memory
	term, id, expires := r.group.Term(), r.id, r.Host.Now()+offerTimeout
	// No replica holds these rows as pending, so a read is sure to count them only once a majority has applied them.
	taken := func() {
		r.await(awaited{func() bool { return r.savedByMajority(index) }, expires, func() {
			r.later(func() { r.Node.Taken(m.Origin, m.Token) })
		}})
	}
	// An entry applied while its proposer still leads the same term is the one that was proposed.
	applied := func() bool { return r.applied >= index && r.id == id && r.group.Term() == term }
	r.await(awaited{applied, expires, func() {
		if !m.Whole {
			taken()
			return
		}
		r.deliver()
		r.await(awaited{func() bool { return r.deliveredThrough(index) }, expires, taken})
	}})
}

// patientOffers wait at a leader.
type patientOffers struct {
	list  []Offer
	since time.Duration
}

func (p *patientOffers) add(m Offer, now time.Duration) {
	if p.list == nil {
		p.since = now
	}
	p.list = append(p.list, m)
}

func (r *Replica) takePatientOffers() {
	if p := r.patientOffers; p.list != nil && r.Host.Now()-p.since >= offerPatience {
		r.patientOffers = patientOffers{}
		for _, m := range p.list {
			m.Patient = false
			m.receive(r, m.Origin)
		}
	}
}
