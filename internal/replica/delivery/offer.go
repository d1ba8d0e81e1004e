package delivery

import (
	"bytes"
	"math"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

const (
	// roundBytes is about the most of its log that a leader delivers at once.
	roundBytes = 1 << 20
	// ImportStep is about the most of an import that is proposed at once.
	ImportStep = 256 << 10
	// mostIdleUnapplied keeps an idle node's disk and counters busy side by side, and holds up its first request for about 50 ms.
	mostIdleUnapplied = 16 * ImportStep
	// PacedStep is the size of an offer beside requests: one entry.
	PacedStep = entry.MaxBytes - 512
	// backfillPatience lets the small offers of many shards share a write to the log.
	backfillPatience = 75 * time.Millisecond
	// LongestOffer is how long a leader waits for a proposed offer to have its effect.
	LongestOffer = time.Minute
)

// An OfferKind says where rows come from. A leader takes the earlier kinds first.
type OfferKind uint8

// The kinds.
const (
	Delivery   OfferKind = iota // another shard's Forward rows
	Backfill                    // rows for new groups
	ImportRest                  // the other rows of events whose ImportHome is in the log; there may be none
	ImportHome                  // whole events, marked Forward, which the origin delivers to their other shards
)

// An offer is repeated under the same token until it is taken. A leader that has it already only keeps it for longer.
const (
	repeatAfter       = time.Second // and then after twice and four times that
	repeatImportAfter = 10 * time.Second
)

// RepeatAfter returns how long an offer's origin waits for it to be taken, when it has repeated it so often.
func (k OfferKind) RepeatAfter(repeats int) time.Duration {
	if k >= ImportRest {
		return repeatImportAfter
	}
	return repeatAfter << min(repeats, 2)
}

// keptFor is how long an offer waits at a leader without being repeated.
func (k OfferKind) keptFor() time.Duration { return k.RepeatAfter(math.MaxInt) * 3 / 2 }

// An Offer asks a shard's leader to log rows that no replica has accepted.
type Offer struct {
	Origin      cluster.NodeID // the node sets Origin and Token
	Token       uint64
	Definitions uint32
	Kind        OfferKind
	Rows        []byte
	// Rested says that its maker keeps a pace of its own, so that its node sends it at once, unless its calls are slow or turned away. It doesn't travel.
	Rested bool
}

// IsFencedBy reports new events for a standby, from an origin that may have taken it for active.
func (m Offer) IsFencedBy(layout *cluster.Map) bool {
	return m.Kind == ImportHome && layout.Coverage.Standby != nil && m.Definitions < layout.Features.Version
}

// A ticket names an offer, and all its repeats.
type ticket struct {
	Origin cluster.NodeID
	Token  uint64
}

func (m Offer) ticket() ticket { return ticket{m.Origin, m.Token} }

// Append implements Message.
func (m Offer) Append(dst []byte) []byte {
	return append(message.Append(dst, message.OfferKind, uint64(m.Origin), m.Token, uint64(m.Definitions), uint64(m.Kind)), m.Rows...)
}

// DecodeOffer reads what follows the message's kind.
func DecodeOffer(r *codec.Reader) Offer {
	return Offer{cluster.NodeID(r.Uvarint()), r.Uvarint(), uint32(r.Uvarint()), OfferKind(r.Uvarint()), bytes.Clone(r.Rest()), false}
}

// DecodeDelivered reads what follows the message's kind.
func DecodeDelivered(r *codec.Reader) Delivered {
	return Delivered{cluster.NodeID(r.Uvarint()), r.Uvarint()}
}
