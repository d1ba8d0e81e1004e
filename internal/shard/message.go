package shard

import (
	"bytes"
	"fmt"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/shard/consensus"
)

// A Message passes between the replicas of a shard. Any may be lost, so each is repeated until it has its effect.
type Message interface {
	// Append appends the message's kind and fields.
	Append(dst []byte) []byte
	receive(r *Replica, from cluster.NodeID)
}

const (
	raftKind byte = iota + 1
	beatKind
	pushKind
	proposalKind
	offerKind
	rebaseKind
	divergedKind
	ballotKind
	grantKind
	rolloutKind
	digestKind
	escortedKind
)

// DecodeMessage decodes what Append wrote. The message doesn't point into data.
func DecodeMessage(data []byte) (Message, error) {
	r := codec.NewReader(data)
	var m Message
	switch kind := r.Byte(); kind {
	case raftKind:
		decoded, err := consensus.Decode(r.Rest())
		return raftMessage{decoded}, err
	case beatKind:
		m = decodeBeat(&r)
	case pushKind:
		m = push{applied: r.Uvarint(), urgent: r.Bool(), rows: bytes.Clone(r.Rest())}
	case proposalKind:
		m = proposal(bytes.Clone(r.Rest()))
	case offerKind:
		m = Offer{cluster.NodeID(r.Uvarint()), r.Uvarint(), uint32(r.Uvarint()), OfferKind(r.Uvarint()), bytes.Clone(r.Rest())}
	case escortedKind:
		m = Escorted{cluster.NodeID(r.Uvarint()), r.Uvarint()}
	case rebaseKind:
		m = rebase{readTerm(&r), r.Uvarint(), r.Uvarint(), int64(r.Uvarint()), bytes.Clone(r.Rest())}
	case divergedKind:
		m = diverged(r.Uvarint())
	case ballotKind:
		m = ballot{readTerm(&r), logEnd{r.Uvarint(), r.Uvarint()}, r.Bool()}
	case grantKind:
		m = grant{r.Uvarint(), r.Uvarint(), r.Bool()}
	case rolloutKind:
		m = decodeRolloutReport(&r)
	case digestKind:
		m = digestReport{r.Uvarint(), r.Uvarint()}
	default:
		return nil, fmt.Errorf("unknown kind of shard message: %d", kind)
	}
	return m, r.Err()
}

func readTerm(r *codec.Reader) uint64 {
	term := r.Uvarint()
	if term > consensus.MaxTerm {
		r.Fail()
	}
	return term
}

func appendMessage(dst []byte, kind byte, values ...uint64) []byte {
	return codec.AppendUvarints(append(dst, kind), values...)
}

type raftMessage struct{ consensus.Message }

func (m raftMessage) Append(dst []byte) []byte { return m.Message.Append(append(dst, raftKind)) }

func (m raftMessage) receive(r *Replica, _ cluster.NodeID) { r.group.Step(m.Message) }

// A proposal is an entry that a follower asks the leader to append.
type proposal []byte

func (m proposal) Append(dst []byte) []byte { return append(append(dst, proposalKind), m...) }

func (m proposal) receive(r *Replica, _ cluster.NodeID) { r.group.Propose(m) }

// propose tries once to get an entry into the log.
func (r *Replica) propose(entry []byte) {
	if leader := r.group.Leader(); leader == r.id {
		r.group.Propose(entry)
	} else if leader != 0 {
		r.send(nodeOf(leader), proposal(entry))
	}
}
